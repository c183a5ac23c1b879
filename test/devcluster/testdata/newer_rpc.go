// This file joins package rpc in the build that devcluster.NewerBinary makes.

package rpc

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

const newerMethod Method = "newer.greet"

func newerJSON(v any) ([]byte, error) {
	encoded, err := json.Marshal(v)
	if err != nil {
		return nil, err
	}
	var object map[string]json.RawMessage
	if err := json.Unmarshal(encoded, &object); err != nil || object == nil {
		fmt.Fprintf(os.Stderr, "newer: wrong: a %T cannot gain a field\n", v)
		return encoded, nil
	}
	object["Newer"] = json.RawMessage(`{"list": [1]}`)
	return json.Marshal(object)
}

var successes = map[Method]*atomic.Int64{
	"refs.swap": {}, "push.apply": {}, "fetch.answer": {}, "land.submit": {},
}

// newerOutcome turns some successes into a failure that no node has a code for, starting with the first.
func newerOutcome(m Method, err error) error {
	if count := successes[m]; err != nil || count == nil || count.Add(1)%10 != 1 {
		return err
	}
	fmt.Fprintln(os.Stderr, "newer: failed", m)
	return errors.New("something that a later release can say")
}

func greeted(context.Context, []byte) ([]byte, error) { return nil, nil }

var greetedPeers sync.Map

// greet calls the newer method, once for each peer.
func (c *Client) greet(addr string) {
	if _, done := greetedPeers.LoadOrStore(addr, true); done {
		return
	}
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
		defer cancel()
		_, err := c.Call(ctx, addr, newerMethod, nil)
		_, answered := errors.AsType[*HandlerError](err)
		switch {
		case err == nil:
			fmt.Fprintln(os.Stderr, "newer: greeting accepted")
		case answered && errors.Is(err, ErrNotSent):
			fmt.Fprintln(os.Stderr, "newer: greeting refused")
		case answered:
			fmt.Fprintln(os.Stderr, "newer: wrong: a greeting gave", err)
		default:
			greetedPeers.Delete(addr)
		}
	}()
}
