package scenarios

import (
	"bytes"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/rogpeppe/go-internal/testscript"

	"coppice.dev/coppice/internal/cluster/rpc/rpctest"
	"coppice.dev/coppice/test/lyingbucket"
	"coppice.dev/coppice/test/seaweed"
)

func init() {
	commands["bucket"] = bucket
	commands["folders"] = folders
	commands["until"] = until
}

// bucket is described in testdata/README.md.
func bucket(ts *testscript.TestScript, _ bool, args []string) {
	w := worldOf(ts)
	switch args[0] {
	case "start":
		w.bucket = seaweed.Start(w.t)
		w.liar = lyingbucket.Start(w.t, w.bucket.Endpoint)
		ts.Setenv("BUCKET", strings.Replace(w.bucket.Address(), w.bucket.Endpoint, w.liar.Endpoint, 1))
		ts.Setenv("MISTYPED", strings.Replace(ts.Getenv("BUCKET"), "?", "-mistyped?", 1))
	case "kill":
		w.bucket.Gateway.Kill()
	case "restart":
		ts.Check(w.bucket.Gateway.Restart())
		rpctest.Eventually(w.t, "the bucket answers", func() bool { return len(keysIn(w, "")) > 0 })
	case "await":
		rpctest.Eventually(w.t, "the bucket holds packs", func() bool { return strconv.Itoa(foldersIn(w)) == args[1] })
	case "will":
		w.liar.Set(lyingbucket.Fault(args[1]))
	case "struck":
		rpctest.Eventually(w.t, "the bucket has misbehaved", func() bool { return w.liar.Struck() > 0 })
	case "corrupt":
		for _, key := range keysIn(w, ".pack") {
			ts.Check(corrupt(w, key))
		}
	default:
		ts.Fatalf("usage: bucket start|kill|restart|await N|will FAULT|struck|corrupt")
	}
}

func keysIn(w *world, suffix string) (keys []string) {
	out, err := w.bucket.Client().ListObjectsV2(w.t.Context(), &s3.ListObjectsV2Input{Bucket: new(seaweed.Bucket)})
	if err != nil {
		return nil
	}
	for _, object := range out.Contents {
		if strings.HasSuffix(*object.Key, suffix) {
			keys = append(keys, *object.Key)
		}
	}
	return keys
}

func foldersIn(w *world) int {
	folders := map[string]bool{}
	for _, key := range keysIn(w, ".pack") {
		folder, _, _ := strings.Cut(key, "/v1/")
		folders[folder] = true
	}
	return len(folders)
}

// corrupt flips a bit of an object.
func corrupt(w *world, key string) error {
	ctx, client := w.t.Context(), w.bucket.Client()
	out, err := client.GetObject(ctx, &s3.GetObjectInput{Bucket: new(seaweed.Bucket), Key: &key})
	if err != nil {
		return err
	}
	defer out.Body.Close()
	data, err := io.ReadAll(out.Body)
	if err != nil {
		return err
	}
	data[len(data)/2] ^= 1
	_, err = client.PutObject(ctx, &s3.PutObjectInput{Bucket: new(seaweed.Bucket), Key: &key, Body: bytes.NewReader(data)})
	return err
}

// folders save|restore|lose-packs acts on the folder of every node of a stopped cluster.
func folders(ts *testscript.TestScript, _ bool, args []string) {
	for _, n := range worldOf(ts).own().Nodes {
		saved := ts.MkAbs(filepath.Join(ts.Getenv("WORK"), "saved-"+n.Name))
		switch args[0] {
		case "save":
			ts.Check(exec.Command("cp", "-a", n.Dir, saved).Run())
		case "restore":
			ts.Check(errors.Join(os.RemoveAll(n.Dir), exec.Command("cp", "-a", saved, n.Dir).Run()))
		case "lose-packs":
			ts.Check(os.RemoveAll(filepath.Join(n.Dir, "packs")))
		default:
			ts.Fatalf("usage: folders save|restore|lose-packs")
		}
	}
}

// until WORDS ARGS... runs coppice with some arguments until it prints those words.
func until(ts *testscript.TestScript, _ bool, args []string) {
	w := worldOf(ts)
	rpctest.Eventually(w.t, strings.Join(args, " "), func() bool {
		out, _ := w.cluster.Coppice(args[1:]...)
		return strings.Contains(out, args[0])
	})
}
