package main

import (
	"context"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
)

// outliveHangups keeps a node running through two signals that would end it with no drain, and that systemd takes for a
// clean exit. Log rotators and certificates' hooks send SIGHUP. SIGPIPE comes when the reader of the log has gone.
func outliveHangups() {
	signal.Ignore(syscall.SIGPIPE)
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	go func() {
		for range hangups {
			slog.Info("SIGHUP changes nothing: a renewed certificate is loaded by itself, and other keys need a restart")
		}
	}()
}

// untilHangup returns a context that also ends when the terminal closes, unless the command was run under nohup.
func untilHangup(ctx context.Context) (context.Context, context.CancelFunc) {
	if signal.Ignored(syscall.SIGHUP) {
		return context.WithCancel(ctx)
	}
	return signal.NotifyContext(ctx, syscall.SIGHUP)
}
