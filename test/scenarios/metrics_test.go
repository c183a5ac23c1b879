package scenarios

import (
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/rogpeppe/go-internal/testscript"
)

func init() { commands["await"] = await }

// await METRIC N waits until a metric, summed over the running nodes of the script's own cluster, is N,
// or with N+ at least that.
func await(ts *testscript.TestScript, _ bool, args []string) {
	if len(args) != 2 {
		ts.Fatalf("usage: await METRIC N")
	}
	want, err := strconv.ParseFloat(strings.TrimRight(args[1], "+-"), 64)
	ts.Check(err)
	c := worldOf(ts).own()
	for deadline := time.Now().Add(3 * time.Minute); ; time.Sleep(200 * time.Millisecond) {
		var sum float64
		for _, n := range c.Nodes {
			if n.PID != 0 {
				sum += metric(ts, n.URL, c.Token, args[0])
			}
		}
		mayBeMore, mayBeLess := strings.HasSuffix(args[1], "+"), strings.HasSuffix(args[1], "-")
		if sum == want || sum > want && mayBeMore || sum < want && mayBeLess {
			return
		}
		if time.Now().After(deadline) {
			ts.Fatalf("%s is still %v", args[0], sum)
		}
	}
}

// metric sums the series of one node that start with a prefix.
func metric(ts *testscript.TestScript, url, token, prefix string) (sum float64) {
	body, err := scrape(url, token)
	ts.Check(err)
	for row := range strings.Lines(body) {
		fields := strings.Fields(row)
		if strings.HasPrefix(row, prefix) {
			value, _ := strconv.ParseFloat(fields[len(fields)-1], 64)
			sum += value
		}
	}
	return sum
}

// scrape returns the metrics of one node.
func scrape(url, token string) (string, error) {
	request, err := http.NewRequest(http.MethodGet, url+"/metrics", nil)
	if err != nil {
		return "", err
	}
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return string(body), err
}
