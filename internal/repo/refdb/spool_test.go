package refdb_test

import (
	"context"
	"errors"
	"io"
	"testing"

	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/packstore"
)

type fullDisks struct{ packstore.Store }

func (s fullDisks) Create(ctx context.Context, name packstore.Name) packstore.Writer {
	return fullWriter{s.Store.Create(ctx, name)}
}

type fullWriter struct{ packstore.Writer }

func (fullWriter) Commit() (packstore.Location, error) {
	return packstore.Location{}, packstore.ErrFull
}

func TestASpoolThatFindsTheDisksFullSaysSo(t *testing.T) {
	c := pushtest.NewCluster(t)
	spool := c.Store.RefDB.NewSpool(t.Context(), fullDisks{c.Packs}, c.Repo.ID, topic)
	defer spool.Close()
	_, err := spool.Write([]byte("the end of a pack"))
	must(t, err)
	if _, err := io.ReadAll(spool.Range(0, 3)); !errors.Is(err, packstore.ErrFull) {
		t.Errorf("the read ended in %v", err)
	}
}
