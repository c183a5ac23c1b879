package cluster

import "fmt"

// A format is one version of all that a cluster stores: its nodes' folders, its records and its bucket.
// Package migrate names each, and has the steps between them.
const (
	// NewestFormat is the format that this build gives a new cluster, and the last that it can read.
	NewestFormat = 5
	// OldestServedFormat is the first format in which this build can serve. It migrates an older one before it serves.
	OldestServedFormat = 5
)

// Release is the minor number of this build's release. Nodes tell it to the controller from 0.6 on.
const Release = 6

// ReleaseOf names the release whose NewestFormat that is. Those before format 3 do not say theirs.
func ReleaseOf(format int) string {
	switch format {
	case 0:
		return "release 0.1 or 0.2"
	case 3:
		return "release 0.3"
	case 4:
		return "release 0.4"
	case 5:
		return "release 0.5"
	}
	return fmt.Sprint("a release of format ", format)
}

// Version is a cluster's format, and how far it has got with a move to a later one.
type Version struct {
	// Format is the latest format that a node may write. It is zero in a cluster that is older than format 3.
	Format int `json:",omitempty"`
	// Target, if set, is the format that the cluster is moving to. A build that cannot read it may not run.
	Target int `json:",omitempty"`
	// Done names the steps of that move which have ended.
	Done []string `json:",omitempty"`
}

// Required is the format that a build must read to run in the cluster.
func (v Version) Required() int { return max(v.Format, v.Target, OldestServedFormat) }

// Moving reports whether the cluster has yet to reach the Required format.
func (v Version) Moving() bool { return v.Format < v.Required() }

// Serves reports whether this build may serve repositories in the cluster's format.
func (v Version) Serves() bool { return v.Format >= OldestServedFormat }
