// Gogit is a Git client built on go-git. It has a module of its own, so that Coppice does not depend on it.
//
//	gogit clone DIR URL [DEPTH]
//	gogit fetch DIR
//	gogit push DIR REFSPEC
package main

import (
	"log"
	"os"
	"strconv"

	"github.com/go-git/go-git/v5"
	"github.com/go-git/go-git/v5/config"
)

func run(verb, dir string, args []string) error {
	if verb == "clone" {
		options := &git.CloneOptions{URL: args[0]}
		if len(args) > 1 {
			options.Depth, _ = strconv.Atoi(args[1])
		}
		_, err := git.PlainClone(dir, false, options)
		return err
	}
	repo, err := git.PlainOpen(dir)
	if err != nil {
		return err
	}
	if verb == "fetch" {
		return repo.Fetch(&git.FetchOptions{})
	}
	return repo.Push(&git.PushOptions{RefSpecs: []config.RefSpec{config.RefSpec(args[0])}})
}

func main() {
	if err := run(os.Args[1], os.Args[2], os.Args[3:]); err != nil {
		log.Fatal(err)
	}
}
