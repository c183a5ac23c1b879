package workload

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"

	"coppice.dev/coppice/test/faults/record"
)

const (
	tokensPath = "/api/v1/tokens"
	adminBody  = `{"access": "admin"}`
)

// StolenToken is an administrator's token that every node knows, and that is to be revoked.
type StolenToken struct {
	load      *Load
	ID, Token string
}

// NewStolenToken makes a token, and uses it through every node of a cluster that is whole.
func (s Stories) NewStolenToken(ctx context.Context) (*StolenToken, error) {
	t := &StolenToken{load: s.Load}
	ok := s.insist(ctx, func(c client) bool {
		reply, err := c.createToken(ctx, strings.NewReader(adminBody))
		return err == nil && json.Unmarshal(reply, t) == nil
	})
	for _, n := range *s.nodes.Load() {
		ok = ok && s.insist(ctx, func(client) bool {
			_, ok := t.thief(n.url).resolve(ctx, record.Trunk)
			return ok
		})
	}
	if !ok {
		return nil, fmt.Errorf("no new token worked through every node in %v", s.Timeout)
	}
	return t, nil
}

func (c client) createToken(ctx context.Context, body io.Reader) ([]byte, error) {
	return c.call(ctx, http.MethodPost, tokensPath, http.Header{"Content-Type": {"application/json"}}, body)
}

func (t *StolenToken) thief(url string) client {
	c := t.load.at(t.load.nodeAt(url))
	c.token = t.Token
	return c
}

// Revoke makes one attempt to revoke the token through the node at url. Meanwhile the thief has begun to ask for
// another token, and sends the body of that request only once the revocation has been acknowledged.
func (t *StolenToken) Revoke(ctx context.Context, url string) error {
	body, rest := io.Pipe()
	answer := make(chan error)
	go func() {
		_, err := t.thief(url).createToken(ctx, body)
		body.Close()
		answer <- err
	}()
	_, _ = io.WriteString(rest, " ") // this returns once the headers have gone, or the request has failed
	_, err := t.load.at(t.load.nodeAt(url)).call(ctx, http.MethodDelete, tokensPath+"/"+t.ID, http.Header{}, nil)
	if failure, ok := errors.AsType[*statusError](err); ok && failure.status == http.StatusNotFound {
		err = nil // an earlier attempt revoked it
	}
	if err == nil {
		_, _ = io.WriteString(rest, adminBody) // the node may have answered already
	}
	rest.Close()
	if <-answer == nil {
		t.load.Log.Violation("revoked", "a revoked token made another via %s", NodeName(url))
	}
	return err
}

// Attack tries to list trunk and to create a branch through each of the nodes at urls, once the token has been revoked.
func (t *StolenToken) Attack(ctx context.Context, urls []string) {
	var running sync.WaitGroup
	defer running.Wait()
	for _, url := range urls {
		running.Go(func() {
			if _, ok := t.thief(url).resolve(ctx, record.Trunk); ok {
				t.load.Log.Violation("revoked", "a revoked token was shown trunk by %s", NodeName(url))
			}
		})
		running.Go(func() {
			ref, trunk := t.load.storyRef(), t.load.trunk.Load()
			acknowledged := t.thief(url).move(ctx, ref, nil, trunk, t.load.edit(trunk))
			if tip, _ := t.load.elsewhere().resolve(ctx, ref); acknowledged || !tip.IsZero() {
				t.load.Log.Violation("revoked", "a revoked token created %s via %s", ref, NodeName(url))
			}
		})
	}
}
