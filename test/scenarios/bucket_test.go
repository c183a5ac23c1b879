package scenarios

import (
	"strconv"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/rogpeppe/go-internal/testscript"

	"coppice.dev/coppice/internal/rpc/rpctest"
	"coppice.dev/coppice/test/seaweed"
)

func init() { commands["bucket"] = bucket }

// bucket start|kill|restart runs a SeaweedFS at $BUCKET. bucket await N waits until N of its folders have packs.
func bucket(ts *testscript.TestScript, _ bool, args []string) {
	w := worldOf(ts)
	switch args[0] {
	case "start":
		w.bucket = seaweed.Start(w.t)
		ts.Setenv("BUCKET", w.bucket.Address())
	case "kill":
		w.bucket.Gateway.Kill()
	case "restart":
		ts.Check(w.bucket.Gateway.Restart())
		rpctest.Eventually(w.t, "the bucket answers", func() bool { return foldersIn(w) > 0 })
	case "await":
		rpctest.Eventually(w.t, "the bucket holds packs", func() bool { return strconv.Itoa(foldersIn(w)) == args[1] })
	default:
		ts.Fatalf("usage: bucket start|kill|restart|await N")
	}
}

func foldersIn(w *world) int {
	out, err := w.bucket.Client().ListObjectsV2(w.t.Context(), &s3.ListObjectsV2Input{Bucket: new(seaweed.Bucket)})
	if err != nil {
		return 0
	}
	folders := map[string]bool{}
	for _, object := range out.Contents {
		if folder, _, _ := strings.Cut(*object.Key, "/v1/"); strings.HasSuffix(*object.Key, ".pack") {
			folders[folder] = true
		}
	}
	return len(folders)
}
