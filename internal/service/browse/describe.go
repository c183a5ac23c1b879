package browse

import (
	"context"
	"strings"
	"time"

	"coppice.dev/coppice/internal/git/charset"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/support/budget"
)

// LastDate is the last that JSON's form of a time can hold.
var LastDate = time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC)

// Date returns a time of Git's as GitHub gives it.
func Date(seconds int64) time.Time { return time.Unix(min(seconds, LastDate.Unix()), 0).UTC() }

// A Description is what a commit says, in UTF-8, as "git log" shows it.
type Description struct {
	Author, Committer         object.Signature
	Signed                    bool
	text                      string
	authorZone, committerZone *time.Location
}

// Message has no line break at its end, as on GitHub.
func (d Description) Message() string { return strings.TrimRight(d.text, "\n") }

// Describe reads a commit. Its text counts as kept.
func Describe(ctx context.Context, commit objectdb.Root) (Description, error) {
	data, err := Text(ctx, commit)
	if err != nil {
		return Description{}, err
	}
	copies := 1
	if charset.Of(data) != "" {
		copies = charset.MemoryRatio
	}
	if err := budget.Keep(ctx, copies*len(data)); err != nil {
		return Description{}, err
	}
	c, err := object.ParseCommit(charset.Decode(data))
	return Description{
		Author: object.ParseSignature(c.Author), Committer: object.ParseSignature(c.Committer),
		Signed: object.Field(data, commit.ID.Format().SignatureField()) != nil, text: string(c.Message),
		authorZone: object.SignatureZone(c.Author), committerZone: object.SignatureZone(c.Committer),
	}, err
}
