// Gogit is a Git client built on go-git: see ../README.md. It has a module of its own, so that Coppice does not depend on it.
package main

import (
	"errors"
	"log"
	"os"
	"strconv"
	"strings"

	"github.com/go-git/go-git/v5"
	"github.com/go-git/go-git/v5/config"
	"github.com/go-git/go-git/v5/plumbing/transport"
	gitssh "github.com/go-git/go-git/v5/plumbing/transport/ssh"
	"golang.org/x/crypto/ssh"
)

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

func auth(url string) transport.AuthMethod {
	if !strings.HasPrefix(url, "ssh:") {
		return nil
	}
	keys := must(gitssh.NewPublicKeysFromFile(must(transport.NewEndpoint(url)).User, os.Getenv("HOME")+"/.ssh/id_ecdsa", ""))
	keys.HostKeyCallback = ssh.InsecureIgnoreHostKey()
	return keys
}

func run(verb, dir string, args []string) error {
	if verb == "clone" {
		_, err := git.PlainClone(dir, false, &git.CloneOptions{URL: args[0], Depth: must(strconv.Atoi(args[1])), Auth: auth(args[0])})
		return err
	}
	repo := must(git.PlainOpen(dir))
	key := auth(must(repo.Remote("origin")).Config().URLs[0])
	if verb == "fetch" {
		return repo.Fetch(&git.FetchOptions{Depth: must(strconv.Atoi(args[0])), Tags: git.AllTags, Prune: true, Auth: key})
	}
	options := &git.PushOptions{Auth: key}
	if verb == "mirror" {
		options.Prune, args = true, []string{"refs/heads/*:refs/heads/*", "refs/tags/*:refs/tags/*"}
	}
	for _, refspec := range args {
		options.RefSpecs = append(options.RefSpecs, config.RefSpec(refspec))
	}
	return repo.Push(options)
}

func main() {
	if err := run(os.Args[1], os.Args[2], os.Args[3:]); err != nil && !errors.Is(err, git.NoErrAlreadyUpToDate) {
		log.Fatal(err)
	}
}
