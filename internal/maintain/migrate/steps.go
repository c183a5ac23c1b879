// Package migrate brings what an earlier release stored to a later format. It is the only code that knows the old forms.
//
// A migration is a list of steps, of two kinds. A folder step runs on every node as it starts, before any store is
// opened. A cluster step runs once, on the catalog group's leader, and changes replicated state. If the cluster is
// older than cluster.OldestServedFormat, no node serves a repository or runs a worker until the last of those has ended.
// Otherwise they run under load, after `coppice upgrade finish`.
//
// A crash may come at any point, and a deposed leader may run on for a while. So every step must be idempotent, must
// take data that is partly migrated, and may change replicated state only by conditional writes.
//
// To change what is stored, add a step to the end of Steps, under the newest format if that is unreleased, and a part
// to test/operations/release_parts_test.go.
package migrate

import (
	"context"
	"path/filepath"

	"coppice.dev/coppice/internal/support/durable"
)

// Step is one change of what is stored. It has a Folder function or a Cluster function.
type Step struct {
	// Format is the first format that has the change.
	Format int
	// Name says what the step does, for the log. The catalog records progress by it, so no two steps may share one.
	Name string
	// Folder changes a node's folder, of which any part may be missing. Its work must be synced when it returns.
	Folder func(dir string) error
	// Cluster changes replicated state. It is called again until it succeeds.
	Cluster func(context.Context, Stores) error
}

// Plan is a list of steps, in the order in which they run.
type Plan []Step

// The formats, each named for what it adds. The releases between them wrote no other.
const (
	// Format 0 is release 0.1's. formatChecksums adds a checksum to each value of a group, and a count of mends to each line.
	formatChecksums = 1
	// formatBucketSerials is release 0.2's. It adds an object to the bucket for each serial number of its marker.
	formatBucketSerials = 2
	// formatSignedLandings is release 0.3's. The merge queue signs its commits, and the catalog and certificates say their format.
	formatSignedLandings = 3
	// formatSealedSecrets is release 0.4's. It seals webhooks' secrets and new repositories' landing keys, and adds the
	// notes of mirrors and of deleted files in Git LFS.
	formatSealedSecrets = 4
	// formatExactListings is release 0.5's. It adds the records by which a caller is shown all of its own refs, retires the landing
	// keys that were in the clear, and lets a change be held.
	formatExactListings = 5
)

// Steps is every step since the first release.
var Steps = Plan{
	{Format: formatChecksums, Name: "lock out the first release", Folder: lockOutFirstRelease},
	{Format: formatChecksums, Name: "checksum the groups, and count mends in their records", Folder: transcribeGroups},

	{Format: formatBucketSerials, Name: "give the bucket's marker an object for each serial number", Folder: splitBucketMarker},

	{Format: formatSignedLandings, Name: "drop the cache of checkouts", Folder: dropCheckouts},
	{Format: formatSignedLandings, Name: "keep what the merge queue has landed", Cluster: keepLandings},
	{Format: formatSignedLandings, Name: "settle what mends in place left in doubt", Cluster: settleDoubts},

	{Format: formatSealedSecrets, Name: "mend the owners whose names were cut at a colon", Cluster: uncutOwners},

	{Format: formatExactListings, Name: "hold the changes that no credential vouches for", Cluster: holdUnvouched},
	{Format: formatExactListings, Name: "find the changes that landed beneath a squash, and name those that wait", Cluster: examineChanges},
	{Format: formatExactListings, Name: "declare the user names that fleets share", Cluster: declareFleets},
	{Format: formatExactListings, Name: "move the names that callers have fetched out of the index", Cluster: keepNames},
}

// dropCheckouts frees the disk that gateways used before trunk had a snapshot.
func dropCheckouts(dir string) error { return durable.Empty(filepath.Join(dir, "checkouts")) }

// between returns the steps that lead from one format to another.
func (p Plan) between(from, to int) (due Plan) {
	for _, step := range p {
		if from < step.Format && step.Format <= to {
			due = append(due, step)
		}
	}
	return due
}
