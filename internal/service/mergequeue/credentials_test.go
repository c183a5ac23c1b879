package mergequeue

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/cluster/catalog"
	"coppice.dev/coppice/internal/repo/checks"
)

func TestAChangeEndsWithItsKeyOnlyWhileItsTokenLasts(t *testing.T) {
	withdrawn := errors.New("the key is withdrawn")
	for name, c := range map[string]struct {
		answer error
		left   time.Duration
		stage  checks.Stage
		reason checks.Reason
	}{
		"a sound key":                   {nil, time.Hour, checks.Landed, ""},
		"a withdrawn key":               {withdrawn, time.Hour, checks.Dropped, checks.Refused},
		"a key retired after its token": {withdrawn, -time.Hour, checks.Landed, ""},
		"an issuer that is away":        {auth.ErrIssuerAway, time.Hour, checks.Waiting, ""},
	} {
		t.Run(name, func(t *testing.T) {
			s, signer := newCheckedSite(t), auth.Signer{Issuer: "https://issuer.invalid", Thumbprint: "key"}
			tip := s.git.Commit(files{"b": "b"}, s.first)
			req := s.request(tip)
			req.Recheck, req.Credential.Signer, req.Credential.Expires = s.Reach, signer, time.Now().Add(c.left).Unix()
			s.must(s.lander.Land(t.Context(), req, Terms{}, func() {}).Err)
			s.test()
			s.lander.config.ConfirmSigner = func(_ context.Context, asked auth.Signer) error {
				return map[auth.Signer]error{signer: c.answer}[asked]
			}
			s.settle()
			s.wantEnd(tip, c.stage, c.reason)
		})
	}
}

func TestAChangeThatWasRestoredEarlierEndsWithItsCredential(t *testing.T) {
	s := newCheckedSite(t)
	tip := s.propose(files{"b": "b"})
	s.Repo.RestoredFrom = "backup"
	s.settle()
	s.test()
	s.revoked = true
	s.settle()
	s.wantEnd(tip, checks.Dropped, checks.Refused)
}

func TestAChangeEndsWithTheKeysThatMintedItsToken(t *testing.T) {
	parent := auth.NewToken(auth.NewSecret(), "fleet", auth.Grant{Access: auth.Write, Repos: []cluster.RepoID{1}})
	minter, fresh := catalog.NewMemory(cluster.State{}), catalog.NewMemory(cluster.State{})
	for present, want := range map[*catalog.Catalog]checks.Stage{minter: checks.Landed, fresh: checks.Dropped} {
		s := newCheckedSite(t)
		s.must(minter.PutCredential(t.Context(), parent))
		_, task, err := auth.Mint(minter, auth.Identity{ID: parent.ID, Created: parent.Created, Grant: parent.Grant}, "", parent.Grant, 0)
		s.must(err)
		tip := s.git.Commit(files{"b": "b"}, s.first)
		req := s.request(tip)
		req.Recheck, req.Credential.Minted = s.Reach, task.Minted
		s.must(s.lander.Land(t.Context(), req, Terms{}, func() {}).Err)
		s.test()
		s.lander.config.Store.Keys = present.Keys
		s.settle()
		s.wantEnd(tip, want, map[checks.Stage]checks.Reason{checks.Dropped: checks.Refused}[want])
	}
}

func TestAChangeThatSeveralHavePushedEndsOnlyWithTheLastOfTheirCredentials(t *testing.T) {
	const sound = 0 // No record of the site was created at any other time.
	for last, want := range map[int64]checks.Stage{sound: checks.Landed, 3: checks.Dropped} {
		s := newCheckedSite(t)
		tip := s.git.Commit(files{"b": "b"}, s.first)
		for _, created := range []int64{1, 2, 2, last} {
			req := s.request(tip)
			req.Recheck, req.Pusher, req.Credential.Created = s.Reach, fmt.Sprint("token", created), created
			s.must(s.lander.Land(t.Context(), req, Terms{}, func() {}).Err)
		}
		s.test()
		s.drain()
		if c := s.change(tip); c.Stage != want || c.Pusher != fmt.Sprint("token", last) {
			t.Errorf("the change is %s, as that of %s", c.Stage, c.Pusher)
		}
	}
}

func TestARestoreKeepsTheSoundCredentialsOfAChangeThatSeveralHavePushed(t *testing.T) {
	s := newCheckedSite(t)
	tip := s.propose(files{"b": "b"})
	for created, name := range []string{"sound", "revoked"} {
		req := s.request(tip)
		req.Recheck, req.Pusher, req.Credential.Created, req.Credential.Signer.Issuer = s.Reach, name, int64(created), name
		s.must(s.lander.Land(t.Context(), req, Terms{}, func() {}).Err)
	}
	s.settle()
	if left := s.change(tip).Seconders; len(left) != 1 {
		t.Errorf("a backup would have the seconders %v", left)
	}
	s.Repo.RestoredFrom, s.Repo.Rules[0].Pushers = "backup", []cluster.Pattern{"sound"}
	s.drain()
	s.wantEnd(tip, checks.Landed, "")
}
