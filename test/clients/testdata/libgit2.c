// A Git client built on libgit2, with the commands of gogit. It makes no shallow clones.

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

int main(int argc, char **argv) {
	git_repository *repo;
	git_remote *origin;

	check(git_libgit2_init());
	if (strcmp(argv[1], "clone") == 0) {
		check(git_clone(&repo, argv[3], argv[2], NULL));
		return 0;
	}
	check(git_repository_open(&repo, argv[2]));
	check(git_remote_lookup(&origin, repo, "origin"));
	if (strcmp(argv[1], "fetch") == 0) {
		check(git_remote_fetch(origin, NULL, NULL, NULL));
		return 0;
	}
	git_push_options options = GIT_PUSH_OPTIONS_INIT;
	options.callbacks.push_update_reference = pushed;
	git_strarray refspecs = {argv + 3, argc - 3};
	check(git_remote_push(origin, &refspecs, &options));
	return 0;
}
