package admit

import (
	"testing"
	"testing/synctest"
	"time"
)

// ask has a credential begin commands for some seconds. So many of each hundred never end, and so many are shed.
func (o *Overload) ask(credential string, seconds, stuck, shed int) {
	for i := range 1000 * seconds {
		if leave := o.Enter(credential, New); i%100 >= stuck {
			leave()
		}
		if i%100 < shed && o.StageOf(credential) == Surplus {
			o.NoteShed(credential)
		}
		time.Sleep(time.Millisecond)
	}
}

func TestWhoAsksTooMuchOfANode(t *testing.T) {
	for name, c := range map[string]struct {
		play func(*Overload)
		want Stage
	}{
		"half of its requests pile up":  {func(o *Overload) { o.ask("a", 4, 50, 0) }, Surplus},
		"it sends a burst":              {func(o *Overload) { o.ask("a", 2, 100, 0); o.ask("a", 2, 0, 0) }, New},
		"a tenth wait for a dead shard": {func(o *Overload) { o.ask("a", 9, 10, 0) }, New},
		"another's pile up":             {func(o *Overload) { o.ask("b", 4, 50, 0) }, New},
		"some queue has shed it":        {func(o *Overload) { o.NoteShed("a") }, Surplus},
		"a tenth are still shed":        {func(o *Overload) { o.NoteShed("a"); o.ask("a", 5, 0, 10) }, Surplus},
		"hardly any are still shed":     {func(o *Overload) { o.NoteShed("a"); o.ask("a", 2, 0, 1) }, New},
		"it has gone quiet":             {func(o *Overload) { o.ask("a", 5, 50, 50); time.Sleep(2 * time.Second) }, New},
	} {
		synctest.Test(t, func(t *testing.T) {
			var o Overload
			if c.play(&o); o.StageOf("a") != c.want {
				t.Errorf("if %s, its next command is not %s", name, c.want)
			}
		})
	}
}
