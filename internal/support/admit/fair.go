package admit

import (
	"container/list"
	"time"
)

// fairQueue is a hierarchical round-robin queue. Credentials are served in rotation. Within a credential, begun work
// goes before new work, so that a backlog waits where it can be refused at no loss. Then its users are served in
// rotation, and each user's requests in order of arrival. Every operation takes constant time.
type fairQueue struct {
	root flow
	len  int
	// sheddable has the waiters whose Stage is New, oldest first, and unforeseen those of that Stage.
	sheddable, unforeseen list.List
}

// flow is a node of that tree, and exists only while someone waits below it.
type flow struct {
	name   string
	parent *flow
	place  *list.Element // in parent.order
	order  list.List     // of *flow, or of *waiter in a user's flow
	byName map[string]*flow
	// waiters is counted in a credential's flow.
	waiters int
	// served is set once a user's flow has been sent to the back. It is then not the newest.
	served bool
}

type waiter struct {
	who    Caller
	joined time.Time
	// answer gets nil once the waiter has a permit, which is from a pool.
	answer chan error
	from   pool
	flow   *flow
	// place is in flow.order, and agePlace in byAge, unless that is nil.
	place, agePlace *list.Element
	byAge           *list.List
}

func (f *flow) child(name string) *flow {
	child := f.byName[name]
	if child == nil {
		if f.byName == nil {
			f.byName = map[string]*flow{}
		}
		child = &flow{name: name, parent: f}
		child.place = f.order.PushBack(child)
		f.byName[name] = child
	}
	return child
}

// lenOf counts a credential's waiters.
func (t *fairQueue) lenOf(credential string) int {
	if f := t.root.byName[credential]; f != nil {
		return f.waiters
	}
	return 0
}

func (t *fairQueue) has(who Caller) bool {
	credential := t.root.byName[who.Credential]
	if credential == nil {
		return false
	}
	for _, stage := range credential.byName {
		if stage.byName[who.User] != nil {
			return true
		}
	}
	return false
}

func (t *fairQueue) push(who Caller, stage Stage) *waiter {
	var byAge *list.List
	switch stage {
	case New, Surplus:
		byAge, stage = &t.sheddable, New
	case Unforeseen:
		byAge, stage = &t.unforeseen, Begun
	}
	staged := t.root.child(who.Credential).child(string(stage))
	if stage == Begun {
		staged.parent.order.MoveToFront(staged.place)
	}
	w := &waiter{who: who, joined: time.Now(), answer: make(chan error, 1), flow: staged.child(who.User)}
	w.place = w.flow.order.PushBack(w)
	if byAge != nil {
		w.byAge, w.agePlace = byAge, byAge.PushBack(w)
	}
	t.len++
	staged.parent.waiters++
	return w
}

// pop removes the waiter whose turn it is, and sends their flows to the back. It may be told to take the newest of a
// credential's New work instead. That user goes to the front, so one who asks often gains one turn at most.
func (t *fairQueue) pop(newest bool) *waiter {
	staged := t.root.rotate().first()
	newest = newest && staged.name == string(New)
	user := staged.order.Back().Value.(*flow)
	if newest && !user.served {
		staged.order.MoveToFront(user.place)
	} else {
		user = staged.rotate()
		user.served = true
	}
	w := user.order.Front().Value.(*waiter)
	if newest {
		w = user.order.Back().Value.(*waiter)
	}
	t.remove(w)
	return w
}

func oldestOf(byAge *list.List) *waiter {
	if byAge.Len() == 0 {
		return nil
	}
	return byAge.Front().Value.(*waiter)
}

func (f *flow) rotate() *flow {
	first := f.first()
	f.order.MoveToBack(first.place)
	return first
}

func (f *flow) children(yield func(*flow) bool) {
	for e := f.order.Front(); e != nil; e = e.Next() {
		if !yield(e.Value.(*flow)) {
			return
		}
	}
}

func (f *flow) first() *flow { return f.order.Front().Value.(*flow) }

func (t *fairQueue) remove(w *waiter) {
	t.len--
	t.root.byName[w.who.Credential].waiters--
	w.flow.order.Remove(w.place)
	if w.byAge != nil {
		w.byAge.Remove(w.agePlace)
	}
	for f := w.flow; f.parent != nil && f.order.Len() == 0; f = f.parent {
		f.parent.order.Remove(f.place)
		delete(f.parent.byName, f.name)
	}
}
