package catalog

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/cluster/clock"
)

func TestRevocationsAreBoundedForEachRootAndSweptOnceSpent(t *testing.T) {
	c := NewMemory(cluster.State{})
	revocation := func(root, child int, left time.Duration) auth.Credential {
		return auth.Credential{ID: fmt.Sprintf("%016x.%d", root, child), Kind: auth.KindRevocation, Expires: time.Now().Add(left)}
	}
	spent, mayHaveChanges := revocation(2, 0, -revocationLife-time.Minute), revocation(2, 1, -cluster.ChangeLifetime)
	rows := []row{credentialRow(spent), credentialRow(mayHaveChanges)}
	for i := range maxRevocations {
		rows = append(rows, credentialRow(revocation(1, i, time.Hour)))
	}
	must(c.propose(t.Context(), proposal{Rows: rows}))

	excess := revocation(1, maxRevocations, time.Hour)
	if _, refused := errors.AsType[Refusal](c.RevokeMinted(t.Context(), excess, auth.Identity{Minted: excess.ID})); !refused {
		t.Error("one credential can fill the catalog")
	}
	must(0, c.RevokeMinted(t.Context(), excess, auth.Identity{Grant: auth.Grant{Access: auth.Admin}}))
	must(0, c.RevokeMinted(t.Context(), revocation(2, 2, time.Hour), auth.Identity{Minted: spent.ID}))
	if c.Credential(spent.ID) != nil || c.Credential(mayHaveChanges.ID) == nil {
		t.Error("the wrong revocations were swept")
	}
}

func TestARevocationIsNotSweptByTheLaterOfTwoClocks(t *testing.T) {
	c, admin := NewMemory(cluster.State{}), auth.Identity{Grant: auth.Grant{Access: auth.Admin}}
	revoke := func(id string) {
		must(0, c.RevokeMinted(t.Context(), auth.Credential{ID: id, Kind: auth.KindRevocation, Expires: time.Now().Add(time.Hour)}, admin))
	}
	revoke("0000000000000001.leaked")
	clock.Suppose(0, 2*revocationLife, func() { revoke("0000000000000001.done") })
	if c.Credential("0000000000000001.leaked") == nil {
		t.Error("a token that has yet to expire is no longer revoked")
	}
}

func TestATokenThatFillsItsAllowanceIsStillRevokedByItsAncestors(t *testing.T) {
	c := NewMemory(cluster.State{})
	root := auth.Identity{ID: fmt.Sprintf("%016x", 1)}
	fleet, task := auth.Identity{Minted: root.ID + ".fleet"}, auth.Identity{Minted: root.ID + ".fleet.task"}
	revocation := func(id string) auth.Credential {
		return auth.Credential{ID: id, Kind: auth.KindRevocation, Expires: time.Now().Add(time.Hour), Allowance: new(task.Allowance())}
	}
	var rows []row
	for i := range maxRevocations - 1 {
		rows = append(rows, credentialRow(revocation(fmt.Sprint(task.Minted, ".", i))))
	}
	must(c.propose(t.Context(), proposal{Rows: rows}))
	must(0, c.RevokeMinted(t.Context(), revocation(task.Minted+".last"), task))
	if c.RevokeMinted(t.Context(), revocation(task.Minted+".excess"), task) == nil {
		t.Error("the task has no bound")
	}
	must(0, c.RevokeMinted(t.Context(), revocation(task.Minted+".excess"), fleet))
	must(0, c.RevokeMinted(t.Context(), revocation(task.Minted), fleet))
	must(0, c.RevokeMinted(t.Context(), revocation(fleet.Minted), root))
}
