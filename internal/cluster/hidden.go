package cluster

import (
	"fmt"
	"time"
)

// Phase says why a repository is hidden.
//
//	Restoring --> served <--> Deleted --> Purging --> gone
//	    +------------------------------------^
type Phase string

// The phases of a hidden repository.
const (
	// Restoring is filled from a backup.
	Restoring Phase = "restoring"
	// Deleted is whole, and can be brought back.
	Deleted Phase = "deleted"
	// Purging has its records and packs removed by a worker. There is no way back.
	Purging Phase = "purging"
)

// hiddenPrefix begins the stored name of each hidden repository, and of no other.
const hiddenPrefix = "~"

// Hidden marks a repository that no request can reach. It stays among the State's Repos, so that workers keep its
// packs safe, but under a name that no other can have.
type Hidden struct {
	Phase Phase `json:"phase"`
	// Name is the one that it had, or is to have. Another repository may take that meanwhile.
	Name  string    `json:"name"`
	Since time.Time `json:"since"`
}

// Is reports whether a repository, which may be nil, is hidden in that phase.
func (r *Repo) Is(phase Phase) bool { return r != nil && r.Hidden != nil && r.Hidden.Phase == phase }

// Served reports whether a repository, which may be nil, is open to requests.
func (r *Repo) Served() bool { return r != nil && r.Hidden == nil }

// Title is what people are told that the repository is called.
func (r *Repo) Title() string {
	if r.Served() {
		return r.Name
	}
	return fmt.Sprintf("%s (%s)", r.Hidden.Name, r.Hidden.Phase)
}

// RepoByID returns a repository, hidden or not, or nil.
func (s *State) RepoByID(id RepoID) *Repo { return s.Repos.ByID(id) }

// LastHidden returns the repository of a name that was last to enter a phase, or nil.
func (s *State) LastHidden(name string, phase Phase) (last *Repo) {
	for repo := range s.Repos.Hidden() {
		if matches := repo.Is(phase) && repo.Hidden.Name == name; !matches {
			continue
		}
		if last == nil || repo.Hidden.Since.After(last.Hidden.Since) {
			last = repo
		}
	}
	return last
}

// Hide edits a draft of the State, so that one of its repositories is hidden.
func (s *State) Hide(repo *Repo, how Hidden) {
	s.Serve(repo, fmt.Sprint(hiddenPrefix, repo.ID))
	repo.Hidden = &how
}

// Serve edits a draft of the State, so that a repository is served under a name, which must be free.
func (s *State) Serve(repo *Repo, name string) {
	if s.Repos.Get(repo.Name) == repo {
		s.Repos.Delete(repo.Name)
	}
	repo.Name, repo.Hidden = name, nil
	s.Repos.Put(repo)
}

// Reveal is Serve for a repository that is hidden.
func (s *State) Reveal(repo *Repo, name string, now time.Time) {
	s.Serve(repo, name)
	repo.Revealed = now
}
