package catalog

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
)

func TestRevocationsAreBoundedForEachRootAndSweptOnceSpent(t *testing.T) {
	c := NewMemory(cluster.State{})
	revocation := func(root, child int, left time.Duration) auth.Credential {
		return auth.Credential{ID: fmt.Sprintf("%016x.%d", root, child), Kind: auth.KindRevocation, Expires: time.Now().Add(left)}
	}
	spent, justExpired := revocation(2, 0, -2*revocationSlack), revocation(2, 1, -time.Second)
	rows := []row{credentialRow(spent), credentialRow(justExpired)}
	for i := range maxRevocations {
		rows = append(rows, credentialRow(revocation(1, i, time.Hour)))
	}
	must(c.propose(t.Context(), proposal{Rows: rows}))

	excess := revocation(1, maxRevocations, time.Hour)
	if _, refused := errors.AsType[Refusal](c.RevokeMinted(t.Context(), excess, false)); !refused {
		t.Error("one credential can fill the catalog")
	}
	must(0, c.RevokeMinted(t.Context(), excess, true))
	must(0, c.RevokeMinted(t.Context(), revocation(2, 2, time.Hour), false))
	if c.Credential(spent.ID) != nil || c.Credential(justExpired.ID) == nil {
		t.Error("the wrong revocations were swept")
	}
}
