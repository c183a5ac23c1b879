package bench

import (
	"context"
	"time"

	"coppice.dev/coppice/internal/client/bench/report"
)

// Player plays a load one command at a time, and by no clock. It is for counting what commands cost: none shares a
// call with another, and a busy machine plays as many as an idle one.
type Player struct{ run *run }

// NewPlayer does all that comes before a run. The rates say only how many changes reach trunk for each push.
func NewPlayer(ctx context.Context, config Config) (*Player, error) {
	r, err := newRun(config)
	if err != nil {
		return nil, err
	}
	r.inTurn = true
	err = r.prepare(ctx)
	return &Player{r}, err
}

// Play makes some pushes, each with all that follows it, and returns what became of them.
func (p *Player) Play(pushes int) *report.Result {
	r := p.run
	r.record = report.NewRecorder(time.Now(), time.Now().AddDate(1, 0, 0))
	for made := range pushes {
		r.push(time.Now())
		isDue := func(perMinute float64) bool {
			perPush := perMinute / 60 / r.Rate
			return int(float64(made+1)*perPush) > int(float64(made)*perPush)
		}
		if isDue(r.TrunkRate) {
			r.pushToTrunk(time.Now())
		}
		if isDue(r.QueueRate) {
			r.pushToQueue(time.Now())
		}
	}
	return r.record.Result()
}
