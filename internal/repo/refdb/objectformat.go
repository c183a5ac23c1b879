package refdb

import (
	"context"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
)

// HeadBytes is the part of a stored record that a listing needs, if its two ids are SHA-1 or zero. Any other needs maxHeadBytes.
const HeadBytes, maxHeadBytes = 2 + 2*object.SHA1Bytes, 2 + 2*object.MaxIDBytes

// HeadBytes returns how much of a repository's refs a listing must read. This node may have yet to hear of a new repository, or
// of its first push, so only one that is known to have SHA-1 is read narrowly.
func (db *DB) HeadBytes(repo cluster.RepoID) int {
	if r := db.catalog.State().RepoByID(repo); r != nil && !r.FormatUnsettled && r.ObjectFormat == object.SHA1 {
		return HeadBytes
	}
	return maxHeadBytes
}

// AnyTip returns the tip of one of a repository's refs or pins, or zero if it has none.
func (db *DB) AnyTip(ctx context.Context, repo cluster.RepoID) (object.ID, error) {
	for r, err := range db.Scan(ctx, repo) {
		if err != nil {
			return object.ID{}, err
		} else if !r.Tip.IsZero() {
			return r.Tip, nil
		}
	}
	return object.ID{}, nil
}
