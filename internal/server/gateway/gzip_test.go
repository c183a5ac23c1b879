package gateway

import (
	"bytes"
	"compress/gzip"
	"context"
	"io"
	"net/http"
	"strings"
	"testing"
)

func TestACompressedAnswerThatFailsMidwaySaysWhy(t *testing.T) {
	var client bytes.Buffer
	ctx, endBudget := context.WithCancel(t.Context())
	x := new(Gateway).newExchange(ctx, opFetch, "")
	defer x.close()
	x.out.client, x.out.header = &client, http.Header{}
	x.out.compress()
	io.WriteString(&x.out, "0007ref")
	x.out.flush()
	endBudget()
	x.tell(&Problem{Message: "a shard is down"})
	x.out.end()
	x.out.flush()

	inflater, err := gzip.NewReader(&client)
	if err != nil {
		t.Fatal(err)
	}
	if text, err := io.ReadAll(inflater); err != nil || !strings.Contains(string(text), "ERR a shard is down") {
		t.Errorf("the client got %q, and %v", text, err)
	}
}
