package proxies

import (
	"io"
	"net/http"
	"regexp"
	"strings"
	"testing"
)

func TestTheShippedConfigurations(t *testing.T) {
	for name, c := range map[string]struct {
		config, path string
		edits        []string
	}{
		"nginx":                {config: "nginx.conf"},
		"nginx under a path":   {"nginx.conf", "/git", []string{"(?<coppice_path>)", "(?<coppice_path>/git)", "location / ", "location /git/ "}},
		"HAProxy":              {config: "haproxy.cfg"},
		"HAProxy under a path": {"haproxy.cfg", "/git", []string{"#http-request", "http-request"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := start(t, c.config, c.path, c.edits...)
			f.run(`git init -qb main work; cd work
				head -c 3000000 /dev/urandom >large; git add .; git commit -qm one; git push $URL main
				echo text >'a 100% odd #name?'; git add .; git commit -qm two; git push $URL main main:a/b`)
			f.everyAddressWorks()
			f.run(`coppice import team/moved work; coppice fsck team/moved; coppice backup team/moved backup; coppice restore back backup`)
			f.run(`curl -f --cacert cert.pem --interface ` + clientAddress + ` -u ann:$COPPICE_TOKEN --json '{"name":"x"}' $COPPICE_URL/api/v1/repos`)
			f.expectLogged("audit")
			if c.config == "haproxy.cfg" {
				f.run(`ssh-keygen -qt ed25519 -N '' -f key; coppice key add --repo demo --write key.pub
					git clone $SSH by-ssh; if git -C by-ssh push -f origin HEAD^:main; then false; fi`)
				f.expectLogged("op=push")
			}
			if c.path != "" {
				f.aRollingRestartFailsNoPush()
			} else if c.config == "nginx.conf" {
				f.aNodeThatWasTriedStandsBack()
				f.aNodeThatIsSlowToStartFailsNoPush()
			}
		})
	}
}

func (f *front) get(url string) string {
	f.t.Helper()
	if !strings.HasPrefix(url, f.url+"/") {
		f.t.Fatalf("a client of %s was sent to %s", f.url, url)
	}
	request, err := http.NewRequestWithContext(f.t.Context(), http.MethodGet, url, nil)
	f.check(err)
	request.Header = http.Header{"Authorization": {"Bearer " + f.Token}, "Accept": {"text/html, */*"}}
	answer, err := f.client.Do(request)
	f.check(err)
	defer answer.Body.Close()
	body, err := io.ReadAll(answer.Body)
	if err != nil || answer.StatusCode != http.StatusOK {
		f.t.Fatalf("%s gave %s, %v: %.200s", url, answer.Status, err, body)
	}
	return answer.Header.Get("Link") + string(body)
}

func (f *front) everyAddressWorks() {
	if trace := f.run(`GIT_TRACE_PACKET=1 git -c fetch.uriProtocols=http,https clone $URL linked`); !strings.Contains(trace, f.url+"/-/packs/") {
		f.t.Errorf("a clone was given no link through the proxy:\n%s", trace)
	}
	const repo = "/api/v3/repos/coppice/demo"
	f.get(f.url + repo + "/tarball/a/b")
	for _, page := range []string{"/contents", "/commits?per_page=1", "/branches"} {
		addresses := regexp.MustCompile(`https?://[^">]+`).FindAllString(f.get(f.url+repo+page), -1)
		if len(addresses) == 0 {
			f.t.Errorf("%s has no address", page)
		}
		for _, address := range addresses {
			f.get(strings.ReplaceAll(address, `\u0026`, "&"))
		}
	}
}

func (f *front) expectLogged(what string) {
	f.t.Helper()
	if !regexp.MustCompile(what + `.* from=127\.0\.0\.1:.* forwarded_for=` + clientAddress).MatchString(f.Logs()) {
		f.t.Errorf("no line with %q names both the proxy and the client", what)
	}
}

func (f *front) aRollingRestartFailsNoPush() {
	var out strings.Builder
	pushes := f.shell(`set +x; cd work; for writer in 1 2 3 4; do
			(tip=HEAD; until [ -e ../done ]; do tip=$(git commit-tree -m $writer -p $tip HEAD:); git push -q $URL $tip:refs/heads/w$writer; done
			git ls-remote $URL w$writer | grep -q $tip) & writers+=" $!"
		done; for writer in $writers; do wait $writer; done`)
	pushes.Stderr = &out
	f.check(pushes.Start())
	defer func() {
		f.write("done", "")
		if err := pushes.Wait(); err != nil {
			f.t.Errorf("%v:\n%s", err, &out)
		}
	}()
	for _, n := range f.Nodes {
		f.run(`for try in $(seq 120); do coppice node can-stop ` + n.Name + ` && exit; sleep 0.5; done; false`)
		f.check(n.Stop())
		f.check(n.Restart())
		f.check(n.AwaitReady())
	}
}

func (f *front) aNodeThatWasTriedStandsBack() {
	ask := `curl -H 'X-Coppice-Tried: ` + strings.TrimPrefix(f.Nodes[0].URL, "http://") + `,' `
	f.run(ask + f.Nodes[0].URL + `/readyz | grep tried; ` + ask + f.Nodes[1].URL + `/readyz | grep -v tried`)
}

func (f *front) aNodeThatIsSlowToStartFailsNoPush() {
	n := f.Nodes[2]
	f.check(n.Stop())
	n.Command = append(n.Command[:2:2], "--peers", f.SpareAddress(3), "--secret-file", f.Dir()+"/secret",
		"--http", strings.TrimPrefix(n.URL, "http://"), "--dir", f.dir+"/late", "--listen", f.SpareAddress(2))
	f.check(n.Restart())
	f.run(`for try in $(seq 120); do curl -f ` + n.URL + `/healthz && break; sleep 0.5; done
		for i in $(seq 6); do git -C work push $URL main:slow$i; done
		curl ` + n.URL + `/api/v1/status | grep 'is starting'`)
}
