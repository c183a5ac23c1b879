package devcluster

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"
)

// timeout bounds every wait. It is generous because tests share two cores with the race detector.
const timeout = 3 * time.Minute

// minThreads is what `coppice dev` gives each node at least.
const minThreads = 4

// process is a child in its own process group.
type process struct {
	*os.Process
	done chan struct{}
}

// QuickExit is for a command's environment. The race detector would otherwise sleep for a second as it ends.
const QuickExit = "GORACE=atexit_sleep_ms=0"

// spawn starts a command on the cluster's cores. Its output and race reports go to the scratch folder.
func (c *Cluster) spawn(name string, command []string, env ...string) (*process, error) {
	log, err := os.OpenFile(filepath.Join(c.scratch, name+".log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	cmd := exec.Command(command[0], command[1:]...)
	// A node that is given a bucket and no keys must not look for a cloud's.
	cmd.Env = []string{"AWS_ACCESS_KEY_ID=key", "AWS_SECRET_ACCESS_KEY=secret", "AWS_EC2_METADATA_DISABLED=true"}
	cmd.Env = append(append(cmd.Env, os.Environ()...), QuickExit+" log_path="+filepath.Join(c.scratch, "race"))
	if c.cores != nil {
		cmd.Env = append(cmd.Env, fmt.Sprint("GOMAXPROCS=", max(minThreads, len(c.cores)*2/3)))
	}
	cmd.Env = append(cmd.Env, env...)
	cmd.Stdout, cmd.Stderr = log, log
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	endWithParent(cmd.SysProcAttr)
	if err := startOn(c.cores, cmd); err != nil {
		return nil, err
	}
	p := &process{cmd.Process, make(chan struct{})}
	go func() {
		_ = cmd.Wait() // being killed is the usual end
		close(p.done)
	}()
	return p, nil
}

func (p *process) exited() bool {
	select {
	case <-p.done:
		return true
	default:
		return false
	}
}

func (p *process) killGroup() {
	if !p.exited() {
		_ = syscall.Kill(-p.Pid, syscall.SIGKILL)
		<-p.done
	}
}

// await polls until the condition holds, and reports whether it did in time.
func await(condition func() bool) bool {
	for deadline := time.Now().Add(timeout); !condition(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}
