package advertise

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/git/object"
)

// One user changes tokens, makes and names branches, and has them deleted and made again, through nodes whose names are late or away.
func TestAListingHasEveryOwnedAndNamedRefOrFails(t *testing.T) {
	for seed := range uint64(3) {
		inWorld(t, 30, func(w *world) {
			random, gateways := rand.New(rand.NewPCG(seed, 1)), []*Lister{w.gateway(), w.gateway(), w.gateway(), w.gateway()}
			gateways[0], gateways[1] = w.distantGateway(0, time.Second), w.gatewayWithoutNames()
			var owned, named []string // latest last
			token := 0
			for step := range 300 {
				v, other := gateways[random.IntN(len(gateways))], fmt.Sprint("others/", random.IntN(30))
				ann, exists := w.holder("ann", fmt.Sprint("token-", token), auth.Write, ""), w.Record(branches+other).Exists()
				isAway := v == gateways[1]
				switch move := random.IntN(20); {
				case move == 0:
					token++
				case move == 1:
					w.createAs(ann, fmt.Sprint(step), 50)
					owned = append(owned, numbered(fmt.Sprint(step), 0, 50)...)
				case move < 4 && isAway:
					if _, err := v.ForPush(w.t.Context(), ann); err == nil {
						w.t.Fatalf("seed %d, step %d: a push does without its names", seed, step)
					}
				case move < 4:
					if shown, _ := w.forPush(v, ann); slices.ContainsFunc(owned, func(ref string) bool { return !contains(shown, ref) }) {
						w.t.Fatalf("seed %d, step %d: a push is shown only %v", seed, step, shown)
					}
				case !exists:
					w.create(branches + other)
				case move < 7:
					w.Push(branches+other, object.ID{}, nil)
				case move < 14:
					if _, err := w.forFetch(v, ann, byName(other)...); err == nil {
						named = append(slices.DeleteFunc(named, func(ref string) bool { return ref == other }), other)
					}
				default:
					got, err := w.forFetch(v, ann, branches)
					if err != nil && isAway {
						continue
					}
					for _, ref := range slices.Concat(owned, named) {
						if w.Record(branches+ref).Exists() && !slices.Contains(got, ref) {
							w.t.Fatalf("seed %d, step %d: %s is not listed (%v)", seed, step, ref, err)
						}
					}
				}
				time.Sleep(time.Millisecond)
			}
		})
	}
}
