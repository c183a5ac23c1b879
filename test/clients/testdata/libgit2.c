// A Git client built on libgit2: see README.md. Before 1.7, libgit2 has no depth.

#include <git2.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

static void check(int status) {
	if (status < 0) {
		const git_error *error = git_error_last();
		fprintf(stderr, "%s\n", error ? error->message : "failed");
		exit(1);
	}
}

static int pushed(const char *ref, const char *refusal, void *unused) {
	if (refusal) {
		fprintf(stderr, "%s: %s\n", ref, refusal);
		exit(1);
	}
	return 0;
}

static int key(git_credential **out, const char *url, const char *user, unsigned int kinds, void *unused) {
	static int tries;
	char path[4096];
	snprintf(path, sizeof path, "%s/.ssh/id_ecdsa", getenv("HOME"));
	return tries++ < 3 && kinds & GIT_CREDENTIAL_SSH_KEY ? git_credential_ssh_key_new(out, user, NULL, path, NULL) : -1;
}

static int any_host(git_cert *cert, int valid, const char *host, void *unused) { return 0; }

int main(int argc, char **argv) {
	git_repository *repo;
	git_remote *origin;
	git_remote_callbacks callbacks = GIT_REMOTE_CALLBACKS_INIT;
	callbacks.credentials = key;
	callbacks.certificate_check = any_host;
	callbacks.push_update_reference = pushed;
	git_clone_options clone = GIT_CLONE_OPTIONS_INIT;
	git_fetch_options *fetch = &clone.fetch_opts;
	fetch->callbacks = callbacks;
#if LIBGIT2_VER_MAJOR > 1 || LIBGIT2_VER_MINOR >= 7
	fetch->depth = atoi(argv[argc - 1]);
#endif

	check(git_libgit2_init());
	if (strcmp(argv[1], "clone") == 0) {
		check(git_clone(&repo, argv[3], argv[2], &clone));
		return 0;
	}
	check(git_repository_open(&repo, argv[2]));
	check(git_remote_lookup(&origin, repo, "origin"));
	if (strcmp(argv[1], "fetch") == 0) {
		fetch->prune = GIT_FETCH_PRUNE;
		fetch->download_tags = GIT_REMOTE_DOWNLOAD_TAGS_ALL;
		check(git_remote_fetch(origin, NULL, fetch, NULL));
		return 0;
	}
	git_push_options options = GIT_PUSH_OPTIONS_INIT;
	options.callbacks = callbacks;
	git_strarray refspecs = {argv + 3, argc - 3};
	check(git_remote_push(origin, &refspecs, &options));
	return 0;
}
