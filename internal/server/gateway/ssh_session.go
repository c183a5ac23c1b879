package gateway

import (
	"bufio"
	"context"
	"io"
	"net"
	"strings"
	"time"

	"golang.org/x/crypto/ssh"

	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/support/panics"
)

// sshStallLimit is long because an SSH client runs its hooks, and builds its pack, while we wait.
const sshStallLimit = 10 * time.Minute

// session is one Git command over SSH. Each of its messages is an exchange, as it would be over HTTP.
type session struct {
	*Gateway
	who                auth.Identity
	from, forwardedFor string
	in                 *bufio.Reader
	out                *pacedWriter
	// keepAlive keeps a read from timing out while the client is alive.
	keepAlive sshKeepAlive
	socket    net.Conn
	hangUp    func()

	service, repo string
	version       int
	// failed is set by an error that would end Git's own server. A push that gets its report has none.
	failed bool
}

func (s *SSHServer) serveSession(ctx context.Context, socket net.Conn, conn *ssh.ServerConn, backlog *backlog, offer ssh.NewChannel, hangUp func()) {
	defer panics.Catch(nil)
	reader := backlog.begin()
	defer backlog.end(reader)
	channel, requests, err := offer.Accept()
	if err != nil {
		return
	}
	reader.channel = channel
	defer closeChannel(channel, requests, hangUp)
	in := &pacedReader{allowance: sshAllowance(hangUp), r: reader}
	c := &session{
		Gateway: s.gateway, who: identityOf(conn), socket: socket, hangUp: hangUp,
		from: conn.RemoteAddr().String(), forwardedFor: backlog.client,
		in:  bufio.NewReader(in),
		out: &pacedWriter{allowance: sshAllowance(hangUp), w: channel},
		keepAlive: sshKeepAlive{allowance: &in.allowance, ping: func() error {
			_, err := channel.SendRequest("keepalive@openssh.com", true, nil) // Even a refusal is an answer.
			return err
		}},
	}
	silent := time.AfterFunc(headerTimeout, hangUp)
	c.awaitCommand(requests)
	silent.Stop()

	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		ssh.DiscardRequests(requests) // until the client closes the channel
		cancel()
	}()
	var exit struct{ Status uint32 }
	unread := false
	if c.service == serviceLFS {
		if err := c.serveLFS(ctx); err != nil {
			_, _ = io.WriteString(channel.Stderr(), err.Error()+"\n")
			exit.Status = 1
		}
	} else if !isService(c.service) {
		_, _ = io.WriteString(channel.Stderr(), "Your key works, but Coppice serves only git push and git fetch.\n")
		exit.Status = 1
	} else {
		unread = !c.serve(ctx)
		if c.failed {
			exit.Status = 1
		}
	}
	// The status comes first, since a client that shares its connection closes the channel once both sides have ended.
	_, _ = channel.SendRequest("exit-status", false, ssh.Marshal(&exit))
	if unread {
		// Git shows a refusal, or takes a success, only once it has sent all that it meant to.
		_ = channel.CloseWrite()
		_, _ = io.CopyN(io.Discard, c.in, maxDiscardedBytes)
	}
}

// closeChannel returns once the client has closed the channel too. Until then it can send more, which is kept.
func closeChannel(channel ssh.Channel, requests <-chan *ssh.Request, hangUp func()) {
	stalled := time.AfterFunc(sshStallLimit, hangUp)
	defer stalled.Stop()
	_ = channel.Close() // It fails only if the connection has ended.
	ssh.DiscardRequests(requests)
}

// sshAllowance hangs up on a client that runs out of time, as a channel has no deadlines of its own.
func sshAllowance(hangUp func()) allowance {
	timer := time.AfterFunc(sshStallLimit, hangUp)
	timer.Stop()
	return allowance{limit: sshStallLimit, deadline: deadlineFunc(func(deadline time.Time) error {
		timer.Stop()
		if !deadline.IsZero() {
			timer.Reset(time.Until(deadline))
		}
		return nil
	})}
}

// awaitCommand reads requests up to the one that says what to run.
func (c *session) awaitCommand(requests <-chan *ssh.Request) {
	for request := range requests {
		var env struct{ Name, Value string }
		var exec struct{ Command string }
		switch {
		case request.Type == "env" && ssh.Unmarshal(request.Payload, &env) == nil && env.Name == "GIT_PROTOCOL":
			c.version = protocol.Version(env.Value)
			_ = request.Reply(true, nil)
		case request.Type == "shell", request.Type == "exec" && ssh.Unmarshal(request.Payload, &exec) == nil:
			c.service, c.repo = parseCommand(exec.Command)
			_ = request.Reply(true, nil)
			return
		default:
			_ = request.Reply(false, nil)
		}
	}
}

// parseCommand reads a command such as git-upload-pack '/demo.git'. No shell ever sees it.
func parseCommand(command string) (service, repo string) {
	if rest, spaced := strings.CutPrefix(command, "git "); spaced {
		command = "git-" + rest
	}
	service, repo, _ = strings.Cut(command, " ")
	return service, strings.NewReplacer(`'\''`, "'", `'\!'`, "!").Replace(strings.Trim(repo, "'"))
}

// serve runs the session's exchanges, and reports whether they all went well and were read to their end.
func (c *session) serve(ctx context.Context) bool {
	if c.service == serviceArchive {
		return c.exchange(ctx, opFetch, c.uploadArchive)
	}
	opening, _ := route{service: c.service, advertisement: true}.op()
	if !c.exchange(ctx, opening, func(ctx context.Context, x *exchange) error {
		return c.advertise(ctx, x, c.service, c.version)
	}) {
		return false
	}
	for c.more() {
		switch {
		case c.service == servicePush:
			return c.exchange(ctx, opPush, c.receivePack)
		case c.version != 2:
			return c.exchange(ctx, opFetch, c.uploadPackV0)
		case !c.exchange(ctx, opFetch, c.serveCommand):
			return false
		}
	}
	return true
}

// more waits for the client's next message, and reports whether it asks for anything.
func (c *session) more() bool {
	const flush = "0000"
	if c.service == servicePush { // Git now runs its pre-push hook, which uploads the files of Git LFS, perhaps to another node.
		stop := c.keepAlive.start()
		defer stop()
	}
	next, err := c.in.Peek(len(flush))
	return err == nil && string(next) != flush
}

// exchange checks the caller's rights afresh, since a session may last long, and then runs serve.
func (c *session) exchange(ctx context.Context, op string, serve func(context.Context, *exchange) error) bool {
	x := c.newExchange(ctx, op, c.from)
	defer x.close()
	x.noteProxy(c.forwardedFor)
	x.hangUp, c.out.trace, c.keepAlive.allowance.trace = c.hangUp, &x.trace, &x.trace
	x.Who, x.conn, x.in, x.out.client = c.who, c.socket, c.in, c.out
	_, access := route{service: c.service}.op()
	problem := c.serveExchange(ctx, x, func() error {
		if err := x.Recheck(); err != nil {
			return err
		}
		return c.authorizeURL(ctx, x.Call, c.repo, access)
	}, func(ctx context.Context) error {
		if err := x.admitStream(ctx); err != nil {
			return err
		}
		return serve(ctx, x)
	})
	if unread := op == opPush && x.leaveStream == nil; unread {
		_ = x.tellOnSideband(problem)
	}
	if problem != nil {
		x.tell(problem)
		c.failed = op != opPush
	}
	return x.out.flush() == nil && problem == nil && !x.packUnread
}
