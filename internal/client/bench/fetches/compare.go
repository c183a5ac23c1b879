package fetches

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"text/tabwriter"
	"time"

	"coppice.dev/coppice/internal/client/bench"
	"coppice.dev/coppice/internal/git/protocol"
)

// timeout is how long a server goes on being measured for one kind, after its first run.
const timeout = 20 * time.Second

// cost is what the runs of one kind cost a server. The first run is kept apart, as it may be cold.
type cost struct {
	firstWait, firstCPU time.Duration
	// The rest are of the other runs, and cpu is their mean.
	waits     []time.Duration
	cpu       time.Duration
	packBytes []int64
	// memory is the most that any one process had.
	memory int64
}

// server answers requests, and accounts for the CPU and the peak memory that it has used so far.
type server interface {
	fetch(ctx context.Context, request []byte) (packBytes int64, err error)
	usage() (cpu time.Duration, memory int64)
}

// Compare prints what each kind of fetch whose name has the given prefix costs the first node of a
// target, and stock Git. The target must hold what the bare repository at path does.
func Compare(ctx context.Context, target bench.Target, path, prefix string, out io.Writer) error {
	all, err := kinds(ctx, path)
	if err != nil {
		return err
	}
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	defer table.Flush()
	fmt.Fprintln(table, "FETCH\tSERVER\tCPU\tBYTES\tFIRST CPU\tFIRST WAIT\tMEDIAN WAIT\tPEAK MEMORY")
	for _, k := range slices.DeleteFunc(all, func(k kind) bool { return !strings.HasPrefix(k.name, prefix) }) {
		ours, err := measure(ctx, cluster{target}, k)
		if err != nil {
			return fmt.Errorf("%s: %w", k.name, err)
		}
		theirs, err := measure(ctx, &stock{path: path}, k)
		if err != nil {
			return fmt.Errorf("%s with stock Git: %w", k.name, err)
		}
		both := min(len(ours.waits), len(theirs.waits))
		ours.packBytes, theirs.packBytes = ours.packBytes[:both], theirs.packBytes[:both]
		fmt.Fprintf(table, "%s\tcoppice\t%s\n\tgit\t%s\n\tratio\t%.3f\t%.2f\t\t\t\t\n", k.name, ours, theirs,
			ours.cpu.Seconds()/theirs.cpu.Seconds(), float64(ours.meanBytes())/float64(theirs.meanBytes()))
	}
	return nil
}

func (c cost) meanBytes() (sum int64) {
	for _, n := range c.packBytes {
		sum += n
	}
	return sum / int64(len(c.packBytes))
}

func (c cost) String() string {
	runs := len(c.waits)
	ms := func(d time.Duration) string { return fmt.Sprintf("%.2f ms", d.Seconds()*1000) }
	return fmt.Sprintf("%s\t%d\t%s\t%s\t%s\t%d MiB", ms(c.cpu), c.meanBytes(),
		ms(c.firstCPU), ms(c.firstWait), ms(slices.Sorted(slices.Values(c.waits))[runs/2]), c.memory>>20)
}

func measure(ctx context.Context, s server, k kind) (c cost, err error) {
	if len(k.runs) < 2 {
		return c, errors.New("the history is too short")
	}
	began := time.Now()
	before, _ := s.usage()
	for i, run := range k.runs {
		var request bytes.Buffer
		w := protocol.NewWriter(&request)
		run.Done, run.ThinPack, run.OfsDelta, run.NoProgress = true, true, true, true
		run.Write(w)
		_ = w.Send() // a Buffer does not fail

		start := time.Now()
		packBytes, err := s.fetch(ctx, request.Bytes())
		if err != nil {
			return c, err
		}
		if i == 0 {
			c.firstWait = time.Since(start)
			used, _ := s.usage()
			c.firstCPU = used - before
		} else {
			c.waits, c.packBytes = append(c.waits, time.Since(start)), append(c.packBytes, packBytes)
		}
		if i > 0 && time.Since(began) > timeout+c.firstWait {
			break
		}
	}
	c.cpu, c.memory = s.usage()
	c.cpu = (c.cpu - before - c.firstCPU) / time.Duration(len(c.waits))
	return c, nil
}

// drain reads a whole answer, and returns the size of its pack.
func drain(answer io.Reader) (int64, error) {
	in := protocol.NewReader(bufio.NewReaderSize(answer, 256<<10))
	for {
		if _, line, err := in.Line(); err != nil {
			return 0, err
		} else if string(line) == "packfile" {
			return io.Copy(io.Discard, protocol.NewSidebandReader(in, io.Discard))
		}
	}
}

// cluster is charged for all that its nodes do meanwhile, HTTP and background work included.
type cluster struct{ bench.Target }

func (c cluster) fetch(ctx context.Context, body []byte) (int64, error) {
	url := c.URLs[0].String() + "/git-upload-pack"
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return 0, err
	}
	request.SetBasicAuth("bench", c.Token)
	request.Header.Set("Git-Protocol", "version=2")
	request.Header.Set("Content-Type", "application/x-git-upload-pack-request")
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return 0, fmt.Errorf("the node answered %s", response.Status)
	}
	return drain(response.Body)
}

func (c cluster) usage() (time.Duration, int64) { return c.Usage() }

// stock is spared HTTP. Its memory includes the pages of the packs that it maps.
type stock struct {
	path   string
	cpu    time.Duration
	memory int64
}

func (s *stock) fetch(ctx context.Context, request []byte) (int64, error) {
	cmd := exec.CommandContext(ctx, "git", "-c", "uploadpack.allowFilter=true", "-c", "uploadpack.allowRefInWant=true",
		"upload-pack", "--stateless-rpc", s.path)
	cmd.Env, cmd.Stdin = append(os.Environ(), "GIT_PROTOCOL=version=2"), bytes.NewReader(request)
	answer, err := cmd.StdoutPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		return 0, err
	}
	packBytes, readErr := drain(answer)
	if err := cmd.Wait(); err != nil {
		return 0, err
	}
	s.cpu += cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
	s.memory = max(s.memory, cmd.ProcessState.SysUsage().(*syscall.Rusage).Maxrss<<10)
	return packBytes, readErr
}

func (s *stock) usage() (time.Duration, int64) { return s.cpu, s.memory }
