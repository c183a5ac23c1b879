package node

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"slices"
	"strings"

	"coppice.dev/coppice/internal/support/durable"
)

// A pack's absence shows that it was never kept only if the store is the one that the node last ran with. Another may lie in
// its place, as under a mount point. So each start writes a new stamp both in the store and beside it. A store that lacks
// the node's stamp counts as wiped, as an empty one does.

const (
	// wipedMark is a file that is there from before such a pack store is opened until it has been rebuilt.
	wipedMark = "wiped"
	// nodeStamp has the last start's stamp. storeStamps is written first, so it has the one before too.
	nodeStamp, storeStamps = "packs-stamp", "packs/stamps"
)

// noteWiped finds out whether the pack store is empty or another, or was and has not been rebuilt since.
func (n *node) noteWiped() error {
	last, err := n.readStamps(nodeStamp)
	if err != nil {
		return err
	}
	found, err := n.readStamps(storeStamps)
	if err != nil {
		return err
	}
	n.empty = !n.hasData("packs")
	if n.empty || !slices.Contains(strings.Split(found, ","), last) {
		if err := durable.WriteFile(n.path(wipedMark), nil); err != nil {
			return err
		}
	}
	_, err = os.Stat(n.path(wipedMark))
	n.wiped = !errors.Is(err, fs.ErrNotExist)
	return nil
}

// readStamps returns "" for a folder that has never been stamped.
func (n *node) readStamps(name string) (string, error) {
	text, err := os.ReadFile(n.path(name))
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	return string(text), err
}

// stampPacks must follow noteWiped, and come before the store takes any pack.
func (n *node) stampPacks() error {
	err := n.writeStamps(rand.Text())
	if err != nil && !n.wiped { // The stamps still match, and a node whose disk is full must start.
		slog.Warn("cannot renew the pack store's stamp", "error", err)
		return nil
	}
	return err
}

func (n *node) writeStamps(next string) error {
	last, err := n.readStamps(nodeStamp)
	if err != nil {
		return err
	}
	if err := durable.WriteFile(n.path(storeStamps), []byte(last+","+next)); err != nil {
		return err
	}
	return durable.WriteFile(n.path(nodeStamp), []byte(next))
}

func (n *node) noteRebuilt() error {
	n.sideloads.wiped.Store(false)
	return os.RemoveAll(n.path(wipedMark))
}
