package push_test

import (
	"bytes"
	"testing"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/service/push"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/packstore/storetest"
	"coppice.dev/coppice/internal/support/space/spacetest"
)

func TestAGatewayWhoseDiskIsFullSpoolsAPushOnThePackNodes(t *testing.T) {
	c, client := pushtest.NewCluster(t), pushtest.NewClient()
	pusher := push.New(c.Store, push.Config{ScratchDir: spacetest.SmallDisk(t, 1)})
	tip := client.Commit(pushtest.Files{"photo": string(storetest.Random(3 << 20))})
	request := c.Request(pushtest.Trunk, object.ID{}, tip, nil)
	request.Pack, request.Upload = nil, bytes.NewReader(client.Pack(tip))
	if err := pusher.Push(t.Context(), request)[0].Err; err != nil {
		t.Fatal(err)
	}
	c.Check(client, pushtest.Trunk)
}
