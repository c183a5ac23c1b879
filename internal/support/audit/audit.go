// Package audit writes the audit log: a structured line in the node's own log before and after each change to the
// cluster's credentials, policy, repositories, nodes and settings, with who made it.
package audit

import (
	"context"
	"log/slog"
	"time"
)

// Actor is the caller of the API for whom a change is made.
type Actor struct {
	// Name and Credential are those of the caller's credential. Subject is set if its issuer vouched for one.
	Name, Credential, Subject string
	// From is the caller's address, and Request the id that they were given.
	From, Request string
	// ForwardedFor is set if From says that it is a proxy.
	ForwardedFor string
}

type key struct{}

// WithActor returns a context whose changes are an actor's doing. Any others are the cluster's own.
func WithActor(ctx context.Context, actor Actor) context.Context {
	return context.WithValue(ctx, key{}, actor)
}

// Record logs that a thing of some kind was changed, whatever the log's level. If the change ended in
// an error it may still have been made, and the line says so.
func Record(ctx context.Context, action, kind, name string, err error, details ...any) {
	outcome := []any{"outcome", "done"}
	if err != nil {
		outcome = []any{"outcome", "unknown", "error", err.Error()}
	}
	write(ctx, "audit", action, kind, name, append(outcome, details...))
}

// Attempt comes before a change is made, so that a node which crashes before its Record has still said who asked for what.
func Attempt(ctx context.Context, action, kind, name string, details ...any) {
	write(ctx, "audit_attempt", action, kind, name, details)
}

func write(ctx context.Context, message, action, kind, name string, details []any) {
	line := slog.NewRecord(time.Now(), slog.LevelInfo, message, 0)
	line.Add("action", action, "kind", kind, "name", name)
	actor, known := ctx.Value(key{}).(Actor)
	if known {
		line.Add("by", actor.Name, "credential", actor.Credential, "from", actor.From, "request", actor.Request)
	} else {
		line.Add("by", "(the cluster)")
	}
	if actor.ForwardedFor != "" {
		line.Add("forwarded_for", actor.ForwardedFor)
	}
	if actor.Subject != "" {
		line.Add("subject", actor.Subject)
	}
	line.Add(details...)
	_ = slog.Default().Handler().Handle(ctx, line) // There is nowhere else to report a log that fails.
}
