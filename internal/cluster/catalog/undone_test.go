package catalog

import (
	"slices"
	"strings"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/cluster/etcdgroup/grouptest"
)

func TestRevocationsThatARecoveryUndidAreMadeAgainWhenTheirNodeReturns(t *testing.T) {
	nodes := startCluster(t, 4)
	ctx, survivor, witness := t.Context(), nodes[0], nodes[3]
	first := survivor.Credentials()[0]
	named := func(name string, access auth.Access) auth.Credential {
		return auth.NewToken(name, name, auth.Grant{Access: access})
	}
	reader, writer, sound, again := named("reader", auth.Read), named("writer", auth.Write), named("sound", auth.Write), named("again", auth.Read)
	minted := auth.Credential{ID: "0123456789abcdef.1", Kind: auth.KindRevocation, Expires: time.Now().Add(time.Hour)}
	for _, c := range []auth.Credential{reader, writer, sound, again} {
		must(0, survivor.PutCredential(ctx, c))
	}
	survivor.stop()
	must(0, witness.PutCredential(ctx, named("lost-admin", auth.Admin)))
	for _, c := range []*auth.Credential{&reader, &writer, &again, first} {
		must(0, witness.Revoke(ctx, c))
	}
	must(0, witness.RevokeMinted(ctx, minted, auth.Identity{Grant: auth.Grant{Access: auth.Admin}}))
	must(0, witness.Sync(ctx))
	stop(nodes[1:]...)
	survivor.start()
	survivor.awaitStuck(1)
	must(survivor.Recover(ctx, "catalog", ""))
	must(0, survivor.PutCredential(ctx, named("again", auth.Read))) // An SSH key that is added again has its old ID.

	witness.start()
	grouptest.Await(t, "the revocations", func() bool {
		return survivor.Credential(reader.ID) == nil && survivor.Credential(writer.ID) == nil && survivor.Credential(minted.ID) != nil
	})
	grouptest.Await(t, "the status to name the last administrator", func() bool {
		return slices.ContainsFunc(survivor.Status(ctx).Advice, func(advice string) bool { return strings.HasPrefix(advice, first.Name+" was revoked") })
	})
	if survivor.Credential(sound.ID) == nil || survivor.Credential(again.ID) == nil || survivor.Credential(first.ID) == nil {
		t.Fatalf("the credentials are %v", survivor.Credentials())
	}
	witness.stop() // Its copy is the recovered one by now.
	must(0, survivor.PutCredential(ctx, named("admin", auth.Admin)))
	witness.start()
	grouptest.Await(t, "the last revocation", func() bool { return survivor.Credential(first.ID) == nil && witness.follower.undone.all() == nil })
}

func TestARevocationIsMadeAgainThoughItsKeyWasAddedAnew(t *testing.T) {
	wide := auth.NewToken("key", "key", auth.Grant{Access: auth.Write})
	epitaph, narrow := wide.Epitaph(), wide
	narrow.Access, narrow.Created = auth.Read, epitaph.Created.Add(time.Second)
	having := func(rows ...row) *replica {
		c := NewMemory(cluster.State{})
		must(c.propose(t.Context(), proposal{Rows: rows}))
		return c.replica
	}
	for name, c := range map[string]struct {
		stands auth.Credential
		owed   int
	}{"added anew": {narrow, 1}, "put back from a backup": {wide, 0}} {
		returned := having(credentialRow(epitaph), credentialRow(c.stands))
		if needed, revived := revocationsNotIn(having(credentialRow(wide)), returned, nil); len(needed) != c.owed || len(revived) != c.owed {
			t.Errorf("if the key was %s, %v are needed for %v", name, needed, revived)
		}
	}
}

func TestReadersEpitaphsPushOutNoWriters(t *testing.T) {
	c := NewMemory(cluster.State{})
	writer := auth.NewToken("writer", "writer", auth.Grant{Access: auth.Write})
	rows := []row{credentialRow(writer.Epitaph())}
	for range maxEpitaphs {
		reader := auth.NewToken(auth.NewSecret(), "reader", auth.Grant{Access: auth.Read})
		rows = append(rows, credentialRow(reader.Epitaph()))
	}
	must(c.propose(t.Context(), proposal{Rows: append(rows, credentialRow(token("last")))}))
	must(0, c.DeleteCredential(t.Context(), "last"))
	if kept := len(c.Credentials()); kept != maxEpitaphs+1 || !writer.Issue().HasEpitaph(c) {
		t.Errorf("%d are kept, and the writer's: %t", kept, writer.Issue().HasEpitaph(c))
	}
}
