package cluster

import (
	"encoding/binary"
	"iter"
	"maps"
	"slices"

	iradix "github.com/hashicorp/go-immutable-radix/v2"
)

// Repos is a set of repositories, hidden ones included. A copy shares its structure with the original, so a change costs
// the same however many there are. The zero value is empty.
type Repos struct {
	byName, byID, withWebhooks repoTree
	// A draft keeps its own copy of each repository that it has handed out or been given, and nil for one that it has deleted.
	touched map[string]*Repo
	clone   func(*Repo) *Repo
}

// ReposOf returns a set of repositories.
func ReposOf(repos ...*Repo) (set Repos) {
	for _, repo := range repos {
		set.Put(repo)
	}
	return set
}

// Draft returns a set whose repositories may be edited in place. It calls clone for each one when that is first read.
func (r Repos) Draft(clone func(*Repo) *Repo) Repos {
	r.touched, r.clone = map[string]*Repo{}, clone
	return r
}

// Touched returns the name of each repository that a draft may have changed or deleted.
func (r Repos) Touched() []string { return slices.Sorted(maps.Keys(r.touched)) }

// Edited yields the repositories that a draft may have changed.
func (r Repos) Edited() iter.Seq[*Repo] {
	return func(yield func(*Repo) bool) {
		for _, repo := range r.touched {
			if repo != nil && !yield(repo) {
				return
			}
		}
	}
}

// Get returns the repository of a name, or nil.
func (r Repos) Get(name string) *Repo {
	repo, isTouched := r.touched[name]
	if isTouched {
		return repo
	}
	if repo = r.byName.get([]byte(name)); repo != nil && r.touched != nil {
		repo = r.clone(repo)
		r.touched[name] = repo
	}
	return repo
}

// ByID returns the repository of an id, or nil.
func (r Repos) ByID(id RepoID) *Repo {
	if stored := r.byID.get(idKey(id)); stored != nil {
		if repo := r.Get(stored.Name); repo != nil && repo.ID == id {
			return repo
		}
	}
	return nil
}

// Len is the number of repositories.
func (r Repos) Len() int {
	if r.byName.tree == nil {
		return 0
	}
	return r.byName.tree.Len()
}

// All yields the repositories in the order of their names.
func (r Repos) All() iter.Seq[*Repo] { return r.within(r.byName, "") }

// Hidden yields the repositories that are not served.
func (r Repos) Hidden() iter.Seq[*Repo] { return r.within(r.byName, hiddenPrefix) }

// WithWebhooks yields the repositories that had a webhook when they were put in the set.
func (r Repos) WithWebhooks() iter.Seq[*Repo] { return r.within(r.withWebhooks, "") }

func (r Repos) within(t repoTree, prefix string) iter.Seq[*Repo] {
	return func(yield func(*Repo) bool) {
		if t.tree == nil {
			return
		}
		t.tree.Root().WalkPrefix([]byte(prefix), func(_ []byte, repo *Repo) (stop bool) {
			if r.touched != nil {
				repo = r.Get(repo.Name)
			}
			return repo != nil && !yield(repo)
		})
	}
}

// Put adds a repository, in place of any other of its name.
func (r *Repos) Put(repo *Repo) {
	r.Delete(repo.Name)
	r.byName.put([]byte(repo.Name), repo)
	r.byID.put(idKey(repo.ID), repo)
	if len(repo.Webhooks) > 0 {
		r.withWebhooks.put([]byte(repo.Name), repo)
	}
	if r.touched != nil {
		r.touched[repo.Name] = repo
	}
}

// Delete removes the repository of a name, if there is one.
func (r *Repos) Delete(name string) {
	old := r.byName.get([]byte(name))
	if old == nil {
		return
	}
	r.byName.delete([]byte(name))
	r.withWebhooks.delete([]byte(name))
	if r.byID.get(idKey(old.ID)) == old { // A renamed one may have come under its new name first.
		r.byID.delete(idKey(old.ID))
	}
	if r.touched != nil {
		r.touched[name] = nil
	}
}

func idKey(id RepoID) []byte { return binary.BigEndian.AppendUint64(nil, uint64(id)) }

// repoTree is an immutable tree whose zero value is empty.
type repoTree struct{ tree *iradix.Tree[*Repo] }

func (t repoTree) get(key []byte) (repo *Repo) {
	if t.tree != nil {
		repo, _ = t.tree.Get(key)
	}
	return repo
}

func (t *repoTree) put(key []byte, repo *Repo) {
	if t.tree == nil {
		t.tree = iradix.New[*Repo]()
	}
	t.tree, _, _ = t.tree.Insert(key, repo)
}

func (t *repoTree) delete(key []byte) {
	if t.tree != nil {
		t.tree, _, _ = t.tree.Delete(key)
	}
}
