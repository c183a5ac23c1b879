package objectdb

import (
	"bytes"
	"context"
	"encoding/hex"
	"fmt"
	"slices"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/pack"
)

// LandedHeader names the header in which a commit of the merge queue lists the pushed commits that it stands for:
//
//	coppice-landed SIGNATURE ID...
//
// So the list comes back with the commit from any clone. Whoever could forge one could have another's change pass for landed.
// The signature therefore covers all the rest of the commit: see cluster.LandingKey.
const LandedHeader = "coppice-landed"

// SignLanded joins a commit's headers, which end in a newline, to its message, and has it stand for some pushed commits.
// A merge commit stands for none.
func (r *Reader) SignLanded(headers []byte, message string, pushed []object.ID) ([]byte, error) {
	var after []byte
	for _, id := range pushed {
		after = fmt.Appendf(after, " %s", id)
	}
	before, after := append(headers, LandedHeader+" "...), fmt.Appendf(after, "\n\n%s", message)
	signature, err := r.Repo.LandingKey.Sign(r.Store.Keys().Signer(), before, after)
	return slices.Concat(before, hex.AppendEncode(nil, signature), after), err
}

// SignedLanded returns the pushed commits that a commit stands for, if this repository's merge queue signed it. A header that
// another repository signed, or that an amended commit has inherited, says nothing. If the signature is retired, the commit must
// pass FindUnvouched before anything that rests on the list is stored.
func SignedLanded(repo *cluster.Repo, commit []byte) (pushed []object.ID, retired bool) {
	ids, _, retired := readSigned(repo, commit)
	for text := range bytes.FieldsSeq(ids) {
		id, _ := object.ParseID(text) // The queue wrote it.
		pushed = append(pushed, id)
	}
	return pushed, retired
}

// SignedByQueue reports whether this repository's merge queue has signed a commit, with a key that is not retired.
func SignedByQueue(repo *cluster.Repo, commit []byte) bool {
	_, isSigned, retired := readSigned(repo, commit)
	return isSigned && !retired
}

func readSigned(repo *cluster.Repo, commit []byte) (ids []byte, isSigned, retired bool) {
	headers, _, _ := bytes.Cut(commit, []byte("\n\n"))
	_, rest, found := bytes.Cut(headers, []byte("\n"+LandedHeader+" "))
	header, _, _ := bytes.Cut(rest, []byte("\n"))
	signed, ids, _ := bytes.Cut(header, []byte(" "))
	at := len(headers) - len(rest)
	signature, _ := hex.AppendDecode(nil, signed)
	isWellFormed := found && hex.EncodeToString(signature) == string(signed)
	if isWellFormed {
		isSigned, retired = repo.LandingKey.Signed(signature, commit[:at], commit[at+len(signed):])
	}
	if !isSigned {
		return nil, false, false
	}
	return ids, true, retired
}

// FindUnvouched is FindUnstored for commits whose signatures are retired.
//
// Such a commit may be a forgery, or a landing that only a clone has kept. To believe it could have a change pass for landed, and to
// pass over its list could land a change twice. So only an administrator may bring one in, and every one that is stored counts.
func (r *Reader) FindUnvouched(ctx context.Context, retired []pack.Root) (object.ID, error) {
	return r.FindUnstored(ctx, retired)
}

// FindUnstored is given some commits, parents first. It returns one that the repository does not store, or zero.
func (r *Reader) FindUnstored(ctx context.Context, commits []pack.Root) (object.ID, error) {
	stored := map[object.ID]bool{}
	for _, commit := range slices.Backward(commits) {
		if !stored[commit.ID] {
			if _, found, err := r.LocateRoot(ctx, commit.ID); !found {
				return commit.ID, err
			}
		}
		for _, parent := range commit.Parents {
			stored[parent] = true
		}
	}
	return object.ID{}, nil
}

// MayBeUnsigned reports whether the merge queue may have made a commit before it signed any. Such a commit has the time zone
// -0000, which Git never writes, and its list is in the ref store.
func MayBeUnsigned(repo *cluster.Repo, commit object.Commit) bool {
	return repo.UnsignedLandings && bytes.HasSuffix(commit.Committer, []byte("-0000"))
}

// RecallUnsigned gives some roots that MayBeUnsigned the pushed commits that they stand for.
func (s *Store) RecallUnsigned(ctx context.Context, repo cluster.RepoID, roots []*pack.Root) error {
	for batch := range slices.Chunk(roots, linesPerRead) {
		ids := make([]object.ID, len(batch))
		for i, root := range batch {
			ids[i] = root.ID
		}
		records, err := s.RefDB.ReadLandings(ctx, repo, ids)
		if err != nil {
			return err
		}
		for i, root := range batch {
			root.Landed = records[i].Landed
		}
	}
	return nil
}
