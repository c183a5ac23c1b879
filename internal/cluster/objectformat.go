package cluster

import (
	"fmt"

	"coppice.dev/coppice/internal/git/object"
)

// FormatError refuses ids of another format than the repository's. Its text is meant for the user.
type FormatError struct{ Has, Given object.Format }

func (e *FormatError) Error() string {
	return fmt.Sprintf("the repository's object format is %v, with ids of %d digits, and yours is %v, with %d",
		e.Has, 2*e.Has.Size(), e.Given, 2*e.Given.Size())
}

// CheckFormat fails with a *FormatError if the repository has another format. One that has yet to be given one takes either.
func (r *Repo) CheckFormat(given object.Format) error {
	if r.FormatUnsettled || given == r.ObjectFormat {
		return nil
	}
	return &FormatError{Has: r.ObjectFormat, Given: given}
}

// CheckIDs is CheckFormat for each id that is not zero.
func (r *Repo) CheckIDs(ids ...object.ID) error {
	for _, id := range ids {
		if err := r.CheckFormat(id.Format()); err != nil && !id.IsZero() {
			return err
		}
	}
	return nil
}

// SettleFormat gives the repository a format, unless it has one.
func (r *Repo) SettleFormat(f object.Format) {
	if r.FormatUnsettled {
		r.ObjectFormat, r.FormatUnsettled, r.SHA256Proposed = f, false, false
	}
}

// ProposeSHA256 does nothing to a repository that has a format.
func (r *Repo) ProposeSHA256() { r.SHA256Proposed = r.FormatUnsettled }
