package api

import (
	"cmp"
	"context"
	"encoding/binary"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/cluster/quota"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/checks"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/server/gateway"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/wire"
)

// Agreement is the last tip that a ref had both here and on a mirrored server. The cluster only keeps it, for package mirror.
type Agreement struct {
	Ref string    `json:"ref"`
	ID  object.ID `json:"id"`
	// InDoubt says that the sides may have had another tip since. A mirror has begun to send one, or the cluster has been
	// recovered, or neither the caller nor an administrator has vouched for this one.
	InDoubt bool `json:"in_doubt,omitempty"`
	// Time is when it was last written. A ref whose own time is later has moved since, even if it has come back.
	Time time.Time `json:"time,omitzero"`
}

// Agreements is a page of them in name order.
type Agreements struct {
	Agreements []Agreement `json:"agreements"`
	Next       string      `json:"next,omitempty"`
	// Recovered is the epoch of the cluster's last recovery.
	Recovered cluster.Epoch `json:"recovered"`
	// Format is the cluster's. PredatesFormat4 says that files in Git LFS may have been deleted or left out with no note.
	Format          int  `json:"format"`
	PredatesFormat4 bool `json:"predates_format_4,omitempty"`
}

// AgreementSwap changes an agreement whose tip is Old. A zero New removes it.
type AgreementSwap struct {
	Swap
	// Recovered is as it was listed, before the caller saw New on both sides.
	Recovered cluster.Epoch `json:"recovered"`
	// Sending puts the agreement in doubt. It is refused if the agreement is in doubt already.
	Sending bool `json:"sending,omitempty"`
}

// agreementBytes is what an agreement counts as beside its name.
const agreementBytes = 256

var serverName = regexp.MustCompile(`^[\w.-]{1,40}$`)

// maxWitnesses bounds the credentials that an agreement names.
const maxWitnesses = 4

// anyAdministrator is a witness whose word counts for every caller. The names of the others are in quotes.
const anyAdministrator = "admin"

// storedAgreement is a note's body. All credentials share the note, so that none goes by a tip that another has replaced.
type storedAgreement struct {
	Tip       object.ID
	Recovered cluster.Epoch
	// Witnesses have seen Tip on both sides. There are none while another tip is being sent.
	Witnesses []string
}

// encode gives the start of the tip, the epoch with the mark of the tip's format, the rest of the tip, and a line for each witness.
func (a storedAgreement) encode() []byte {
	f, epoch := a.Tip.Format(), binary.BigEndian.AppendUint64(nil, uint64(a.Recovered))
	epoch[0] = f.Mark(epoch[0])
	return slices.Concat(object.SHA1.Bytes(&a.Tip), epoch, f.Rest(&a.Tip), []byte(strings.Join(a.Witnesses, "\n")))
}

func agreementIn(body []byte) (a storedAgreement) {
	var epoch [8]byte
	var f object.Format
	in := wire.NewReader(body) // An old one ends after its tip.
	in.Fixed(object.SHA1.Bytes(&a.Tip))
	in.Fixed(epoch[:])
	epoch[0], f = object.Unmark(epoch[0])
	in.Fixed(f.Rest(&a.Tip))
	a.Recovered = cluster.Epoch(binary.BigEndian.Uint64(epoch[:]))
	a.Witnesses = strings.FieldsFunc(string(in.Rest()), func(c rune) bool { return c == '\n' })
	return a
}

func (a storedAgreement) isInDoubt(witness string, recovered cluster.Epoch) bool {
	isVouchedFor := slices.Contains(a.Witnesses, witness) || slices.Contains(a.Witnesses, anyAdministrator)
	return !isVouchedFor || a.Recovered != recovered
}

func (a storedAgreement) after(swap AgreementSwap, witness string) storedAgreement {
	next := storedAgreement{Tip: swap.New, Recovered: swap.Recovered}
	if swap.Sending {
		return next
	}
	if a.Tip == next.Tip && a.Recovered == next.Recovered {
		next.Witnesses = a.Witnesses
	}
	if !slices.Contains(next.Witnesses, witness) {
		next.Witnesses = append(next.Witnesses[:min(len(next.Witnesses), maxWitnesses-1)], witness)
	}
	return next
}

func (r request) witness() string {
	if r.Who.Access == auth.Admin {
		return anyAdministrator
	}
	return strconv.Quote(r.Who.Name)
}

// agreements begins the names of the agreements with the server that the path names.
func (r request) agreements() (prefix string, _ error) {
	server := r.http.PathValue("server")
	if !serverName.MatchString(server) {
		return "", invalid("a server's name is up to 40 letters, digits, dots, dashes and underscores")
	}
	return server + " ", nil
}

func (s *server) listAgreements(ctx context.Context, r request) (Agreements, error) {
	page := Agreements{Agreements: []Agreement{}, Recovered: s.ObjectDB.RefDB.Recovered()}
	page.Format, page.PredatesFormat4 = s.Gateway.Catalog.State().Version.Format, r.Repo.PredatesFormat4()
	limit, err := r.limit()
	if err != nil {
		return page, err
	}
	prefix, err := r.agreements()
	if err != nil {
		return page, err
	}
	witness := r.witness()
	if name := r.query("witness"); name != "" {
		witness = strconv.Quote(name)
	}
	asked := refstore.Range{Kind: refstore.KindAgreement, Repo: r.Repo.ID, Prefix: prefix, After: prefix + r.query("after"), Limit: limit + 1}
	for note, err := range s.ObjectDB.RefDB.Notes(ctx, asked) {
		if err != nil {
			return page, err
		}
		if len(page.Agreements) == limit {
			page.Next = page.Agreements[limit-1].Ref
			break
		}
		stored := agreementIn(note.Body)
		ref := strings.TrimPrefix(note.Key.Name, prefix)
		page.Agreements = append(page.Agreements, Agreement{ref, stored.Tip, stored.isInDoubt(witness, page.Recovered), note.Time})
	}
	return page, nil
}

func (s *server) swapAgreement(ctx context.Context, r request) (Update, error) {
	var asked AgreementSwap
	if err := r.decode(&asked); err != nil {
		return Update{}, err
	}
	prefix, err := r.agreements()
	if err != nil {
		return Update{}, err
	}
	if err := cmp.Or(checkRefName(r.ref()), r.Repo.CheckIDs(asked.Old, asked.New)); err != nil {
		return Update{}, err
	}
	if !r.Who.MayChange(r.Repo.ID, r.ref()) {
		return Update{}, gateway.Problemf(http.StatusForbidden, "this credential may not change %s", r.ref())
	}
	key := refstore.Key{Kind: refstore.KindAgreement, Repo: r.Repo.ID, Name: prefix + r.ref()}
	if err := s.Gateway.Quotas.Account(r.Who).Take(quota.Bytes, int64(agreementBytes+len(key.Name))); err != nil {
		return Update{}, err
	}
	return Update{r.ref(), asked.Old, asked.New}, checks.Retry(ctx, func() error {
		notes, err := s.ObjectDB.RefDB.ReadNotes(ctx, key)
		if err != nil {
			return err
		}
		stored := agreementIn(notes[0].Body)
		switch {
		case stored.Tip.IsZero() && asked.New.IsZero():
			return nil
		case stored.Tip != asked.Old && stored.Tip != asked.New:
			return conflict("the agreement on %s is at %s", r.ref(), stored.Tip)
		case stored.Tip != asked.Old:
			return nil // This repeats a swap, and must not end a doubt that has arisen since.
		case asked.Sending && stored.isInDoubt(r.witness(), s.ObjectDB.RefDB.Recovered()):
			return conflict("the agreement on %s is in doubt", r.ref())
		}
		step := refstore.Step{Key: key, Expect: notes[0].Version, Delete: asked.New.IsZero()}
		if !step.Delete {
			note := refdb.Record{Kind: refdb.Note, Time: clock.Now(), Body: stored.after(asked, r.witness()).encode()}
			step.Put = note.Encode()
		}
		_, err = s.ObjectDB.RefDB.SwapNotes(ctx, s.Gateway.Permit(r.Call), step)
		return err
	})
}
