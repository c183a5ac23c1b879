package faults

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"

	"coppice.dev/coppice/test/faults/workload"
)

// namedTips is how many tips of a repository checkNames asks for.
const namedTips = 16

// checkNames asks the API for some tips by their whole and their short ids, and for a commit that never existed. Clients delete
// refs meanwhile, so it needs a long grace period.
func (r *run) checkNames(l *workload.Load) error {
	tips, err := r.tips(l)
	absent := strings.Repeat("ab", l.Format.Size())
	statuses := map[string]int{absent: http.StatusUnprocessableEntity, absent[:12]: http.StatusUnprocessableEntity}
	for ref, tip := range tips {
		if strings.HasPrefix(ref, "refs/heads/") && len(statuses) < 2*namedTips {
			statuses[tip.String()], statuses[tip.String()[:12]] = http.StatusOK, http.StatusOK
		}
	}
	for name, want := range statuses {
		var status int
		var body []byte
		if err == nil {
			err = r.await(r.Timeout, func() (err error) {
				status, body, err = r.askForCommit(l.Repo, name)
				return err
			})
		}
		if err == nil && status != want {
			r.log.Violation("mended", "%s is mended, and the commit %s gets status %d, not %d: %.300s", l.Repo, name, status, want, body)
		}
	}
	return r.broke("mended", err)
}

// askForCommit fails if it is told to try again.
func (r *run) askForCommit(repo, name string) (status int, body []byte, _ error) {
	ctx, cancel := context.WithTimeout(r.ctx, r.Timeout)
	defer cancel()
	url := fmt.Sprintf("%s/api/v3/repos/coppice/%s/commits/%s", r.cluster.Nodes[0].URL, repo, name)
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return 0, nil, err
	}
	request.Header.Set("Authorization", "Bearer "+r.cluster.Token)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	body, err = io.ReadAll(response.Body)
	if err == nil && response.StatusCode == http.StatusServiceUnavailable {
		err = fmt.Errorf("%s: %s", name, body)
	}
	return response.StatusCode, body, err
}
