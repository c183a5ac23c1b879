package backup

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"iter"
	"slices"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/maintain/transfer"
)

// unlessFinished returns why a restore could not begin, unless an earlier one has done its work, whose last answer may have been lost.
// That is so only while the repository has all that this one asks for, or a success would say that it had been put back.
func (r *restore) unlessFinished(ctx context.Context, refusal error) error {
	repo, err := callOnce(ctx, r.Job, transfer.Describe, transfer.Subject{Name: r.Repo, Credentials: r.Credentials})
	if err != nil || repo.RestoredFrom != r.from.ID {
		return refusal
	}
	if !bytes.Equal(chosenOf(repo.Settings), chosenOf(r.from.Settings)) {
		return fmt.Errorf("an earlier restore of this backup has finished, and its policy or webhooks have changed since: %w", refusal)
	}
	if lacking, err := r.findLackingCredential(ctx, repo); err != nil {
		return err
	} else if lacking != nil {
		return fmt.Errorf("an earlier restore of this backup has finished, but the %s %s does not open it: %w", lacking.Kind, lacking.Name, refusal)
	}
	if same, err := r.hasSavedRefs(ctx, transfer.Listing{Repo: repo.Repo}); err != nil {
		return err
	} else if !same {
		return fmt.Errorf("an earlier restore of this backup has finished, and refs have moved since: %w", refusal)
	}
	if err := r.checkKept(ctx, repo.Repo); err != nil {
		return fmt.Errorf("an earlier restore of this backup has finished, but it may no longer be whole (%w): %w", err, refusal)
	}
	r.Warn("an earlier restore of this backup had finished, so nothing was changed")
	return nil
}

// checkKept fails unless the cluster can still read the packs of every line, ref and file that the backup has, and of the log.
func (r *restore) checkKept(ctx context.Context, repo cluster.RepoID) error {
	checkHistory := func(ctx context.Context, batch []savedRef) error {
		return retry(ctx, func() error {
			_, err := r.askProgress(ctx, repo, batch)
			return err
		})
	}
	for _, records := range []iter.Seq2[savedRef, error]{r.sharedLines(), entries[savedRef](ctx, r.from, partRefs)} {
		if err := inBatches(ctx, records, savedRef.size, checkHistory); err != nil {
			return err
		}
	}
	if err := r.checkLog(ctx, repo); err != nil {
		return err
	}
	return r.inFileBatches(ctx, func(ctx context.Context, batch []savedFile) error {
		var has []bool
		err := retry(ctx, func() (err error) {
			has, err = r.askForFiles(ctx, repo, batch)
			return err
		})
		if i := slices.Index(has, false); i >= 0 && err == nil {
			return fmt.Errorf("it lacks the file %s in Git LFS", batch[i].OID)
		}
		return err
	})
}

// chosenOf returns those of a repository's settings that people choose, and a restore keeps.
func chosenOf(settings []byte) []byte {
	repo := decodeSettings(settings)
	chosen := cluster.Repo{Trunk: repo.Trunk, Listing: repo.Listing, Rules: repo.Rules, LogRetention: repo.LogRetention}
	chosen.ContentRules = repo.ContentRules
	for _, hook := range repo.Webhooks {
		hook.Off, hook.Origin = true, "" // Switching it on sets these.
		chosen.Webhooks = append(chosen.Webhooks, hook)
	}
	text, _ := json.Marshal(chosen) // The catalog stores it so.
	return text
}

// findLackingCredential returns one that was asked for, and does not open the repository, or nil.
func (r *restore) findLackingCredential(ctx context.Context, repo transfer.Description) (*auth.Credential, error) {
	if !r.Credentials {
		return nil, nil
	}
	opens := map[string]bool{}
	for _, text := range repo.Credentials {
		var c auth.Credential
		if err := json.Unmarshal(text, &c); err != nil {
			return nil, err
		}
		opens[c.ID] = true
	}
	for text, err := range entries[[]byte](ctx, r.from, partCredentials) {
		var saved auth.Credential
		if err := cmp.Or(err, json.Unmarshal(text, &saved)); err != nil {
			return nil, err
		}
		if !opens[saved.ID] && !saved.Expired() {
			return &saved, nil
		}
	}
	return nil, nil
}

func (r *restore) hasSavedRefs(ctx context.Context, listing transfer.Listing) (bool, error) {
	var page []transfer.Ref
	next := func() (ref transfer.Ref, err error) {
		if len(page) == 0 {
			page, err = call(ctx, r.Job, transfer.ReadRefs, listing)
		}
		if len(page) > 0 {
			ref, page, listing.After = page[0], page[1:], page[0].Line.Ref
		}
		return ref, err
	}
	for saved, err := range entries[savedRef](ctx, r.from, partRefs) {
		if err != nil {
			return false, err
		}
		if ref, err := next(); err != nil || ref.Line.Ref != saved.Line.Ref || ref.Tip != saved.Tip {
			return false, err
		}
	}
	extra, err := next()
	return extra.Line.Ref == "", err
}
