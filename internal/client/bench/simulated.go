package bench

import (
	"bytes"
	"crypto/sha1"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"coppice.dev/coppice/internal/client/bench/remote"
	"coppice.dev/coppice/internal/client/bench/synth"
	"coppice.dev/coppice/internal/git/object"
)

// In a huge tree a start or a pull costs stock git 3 to 4 s of CPU, which is fifty times what it costs the server. A
// simulated one sends the same requests. It checks the tip, the checksum of the pack of trees, and every blob. It
// does not decode the trees, so a run should leave some of its sandboxes to git.

// simulateStart is startSparse. Git fetches the files of the top folder as it clones, and the others afterwards.
func (r *run) simulateStart(due time.Time) {
	user, oldest := r.sandboxUser(), r.trunk.newest()
	work, err := r.trunk.checkout(oldest)
	var tip object.ID
	if err == nil {
		tip, err = r.fetchTrees(user, due, remote.Fetch{Clone: true, Depth: 1})
	}
	if err == nil {
		top, below := r.trunk.cone(tip, work.Folder())
		if err = r.fetchBlobs(user, due, top, tip); err == nil {
			err = r.fetchBlobs(user, due, below, tip)
		}
	}
	r.record.Ended("simulated start", "", due, err)
}

// simulatePull is pullSparse.
func (r *run) simulatePull(due time.Time) {
	user, c := r.sandboxUser(), r.sandboxes.stale[rand.N(staleClones)]
	tip, err := r.fetchTrees(user, due, remote.Fetch{Haves: []object.ID{c.commit}, Shallows: []object.ID{c.commit}})
	if err == nil {
		top, below := r.trunk.cone(tip, c.folder)
		err = r.fetchBlobs(user, due, slices.DeleteFunc(append(top, below...), func(id object.ID) bool { return c.blobs[id] }), c.commit)
	}
	r.record.Ended("simulated pull", "", due, err)
}

func (r *run) sandboxUser() string { return fmt.Sprint(r.name, "-sandbox-", rand.Uint32()) }

// fetchTrees fetches trunk without blobs, and returns its tip.
func (r *run) fetchTrees(user string, due time.Time, f remote.Fetch) (object.ID, error) {
	s := r.open(user, r.Token, due)
	defer s.Close()
	oldest := r.trunk.newest()
	f.Branch, f.Filter = trunkName, "blob:none"
	got, err := s.Fetch(f)
	if err != nil {
		return object.ID{}, err
	}
	if position, known := r.trunk.position(got.Tip); known && position < oldest {
		return object.ID{}, wrong("trunk went back to %s", got.Tip)
	}
	end := max(len(got.Pack)-sha1.Size, 0)
	if sum := sha1.Sum(got.Pack[:end]); !bytes.Equal(sum[:], got.Pack[end:]) {
		return object.ID{}, wrong("the pack of %s has the wrong checksum", got.Tip)
	}
	r.record.Size("pack bytes fetched by sandboxes", len(got.Pack))
	return got.Tip, nil
}

func (r *run) fetchBlobs(user string, due time.Time, ids []object.ID, shallow object.ID) error {
	if len(ids) == 0 {
		return nil
	}
	s := r.open(user, r.Token, due)
	defer s.Close()
	pack, err := s.FetchLazily(ids, shallow)
	if err != nil {
		return err
	}
	objects, err := synth.Unpack(pack, func(object.ID) synth.Object { return synth.Object{} })
	if err != nil {
		return wrong("fetching blobs: %v", err)
	}
	for _, id := range ids {
		if objects[id].Type != object.TypeBlob {
			return wrong("the blob %s was wanted and not sent", id)
		}
	}
	return nil
}

// cone returns the blobs that a sparse checkout of a folder has: those of the top folder, and those of the
// others on the way. If the mirror lacks the commit, its newest stands in.
func (m *mirror) cone(commit object.ID, folder string) (top, below []object.ID) {
	if _, known := m.position(commit); !known {
		newest := m.newest()
		commit = m.between(newest-1, newest)[0].id
	}
	parsed, _ := object.ParseCommit(m.find(commit).Data) // The mirror has parsed it before.
	tree, blobs := parsed.Tree, &top
	for name := range strings.SplitSeq(folder+"/", "/") {
		data := m.find(tree).Data
		tree = object.ID{}
		_ = object.SHA1.Added(data, nil, func(e object.TreeEntry, _ []object.TreeEntry) error {
			if t := e.Mode.Type(); t == object.TypeBlob {
				*blobs = append(*blobs, e.ID)
			} else if t == object.TypeTree && string(e.Name) == name {
				tree = e.ID
			}
			return nil
		})
		blobs = &below
	}
	return top, below
}
