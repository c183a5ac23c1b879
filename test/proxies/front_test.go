// Package proxies runs the configurations in deploy/ in front of a cluster, with only their addresses and paths changed.
package proxies

import (
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"coppice.dev/coppice/internal/cluster/rpc/rpctest"
	"coppice.dev/coppice/test/devcluster"
)

// front is a cluster, and a proxy before it.
type front struct {
	*devcluster.Cluster
	t *testing.T
	// url and ssh are the proxy's.
	url, ssh string
	dir      string
	// client calls from clientAddress.
	client *http.Client
}

const clientAddress = "127.0.0.9"

// nginxMain is what a system's own nginx.conf supplies.
const nginxMain = `daemon off; master_process off; pid pid; events {}
http { access_log off; client_body_temp_path t; proxy_temp_path t; fastcgi_temp_path t; uwsgi_temp_path t; scgi_temp_path t;
include nginx.conf; }`

// start runs a file of deploy/ after some edits, each an old text and a new.
func start(t *testing.T, config, path string, edits ...string) *front {
	f := &front{Cluster: devcluster.Start(t), t: t, dir: t.TempDir()}
	web := f.SpareAddress(0)
	f.url, f.ssh = "https://"+web+path, f.SpareAddress(1)
	f.makeCertificate()
	edits = append(edits, "/etc/coppice", f.dir, "listen 443", "listen "+web, "bind :443", "bind "+web, "bind :2222", "bind "+f.ssh)
	for i, n := range f.Nodes {
		edits = append(edits, fmt.Sprint("git", i+1, ":7400"), strings.TrimPrefix(n.URL, "http://"), fmt.Sprint("git", i+1, ":2222"), n.SSH)
	}
	text, err := os.ReadFile(filepath.Join("..", "..", "deploy", config))
	f.check(err)
	command := []string{"haproxy", "-f", f.write(config, strings.NewReplacer(edits...).Replace(string(text)))}
	if config == "nginx.conf" {
		command = []string{"nginx", "-e", "stderr", "-p", f.dir, "-c", f.write("main.conf", nginxMain)}
	}
	var log strings.Builder
	proxy := exec.CommandContext(t.Context(), "env", append([]string{"PATH=" + os.Getenv("PATH") + ":/usr/sbin"}, command...)...)
	proxy.Stderr = &log
	f.check(proxy.Start())
	t.Cleanup(func() {
		_ = proxy.Wait() // It was killed.
		t.Log(log.String())
	})
	rpctest.Eventually(t, "the proxy answers", func() bool {
		answer, err := f.client.Get(f.url + "/readyz")
		return err == nil && answer.Body.Close() == nil && answer.StatusCode == http.StatusOK
	})
	return f
}

// makeCertificate borrows that of package httptest, which is good for 127.0.0.1.
func (f *front) makeCertificate() {
	lender := httptest.NewTLSServer(nil)
	lender.Close()
	key, err := x509.MarshalPKCS8PrivateKey(lender.TLS.Certificates[0].PrivateKey)
	f.check(err)
	f.write("cert.pem", string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: lender.Certificate().Raw})))
	f.write("cert.pem.key", string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})))
	f.client = lender.Client()
	f.client.Transport.(*http.Transport).DialContext = (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(clientAddress)}}).DialContext
}

func (f *front) write(name, text string) (path string) {
	path = filepath.Join(f.dir, name)
	f.check(os.WriteFile(path, []byte(text), 0o600))
	return path
}

func (f *front) check(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

// shell prepares a script, which knows only the proxy's addresses.
func (f *front) shell(script string) *exec.Cmd {
	binary, err := devcluster.Binary()
	f.check(err)
	cmd := exec.CommandContext(f.t.Context(), "bash", "-exc", script)
	certificate := filepath.Join(f.dir, "cert.pem")
	cmd.Dir, cmd.Env = f.dir, []string{
		devcluster.QuickExit, "HOME=" + f.dir, "PATH=" + filepath.Dir(binary) + ":" + os.Getenv("PATH"),
		"GIT_AUTHOR_NAME=Ann", "GIT_COMMITTER_NAME=Ann", "EMAIL=ann@example.com", "GIT_TERMINAL_PROMPT=0",
		"SSL_CERT_FILE=" + certificate, "GIT_SSL_CAINFO=" + certificate, "COPPICE_URL=" + f.url, "COPPICE_TOKEN=" + f.Token,
		"URL=" + strings.Replace(f.url, "://", "://ann:"+f.Token+"@", 1) + "/demo.git", "SSH=ssh://git@" + f.ssh + "/demo.git",
		"GIT_SSH_COMMAND=ssh -F none -o StrictHostKeyChecking=no -o UserKnownHostsFile=/dev/null -i " + f.dir + "/key -b " + clientAddress,
	}
	return cmd
}

func (f *front) run(script string) string {
	f.t.Helper()
	out, err := f.shell(script).CombinedOutput()
	if err != nil {
		f.t.Fatalf("%v:\n%s", err, out)
	}
	return string(out)
}
