package admit

// A client can keep some permits for hours, by being slow. The reserve does not help against two such callers: they
// can hold half of the permits each, or one can take the reserve that the other has opened. So those queues also have spare
// permits, which go only to callers who have no permit of any kind. Each further caller can thus take only one.
//
// A credential that has a permit can invent user names, so its other users get only half of the spares.
const permitsPerSpare = 8

// WithSpares gives each queue its spare permits. It must be called before the first Enter.
func (l *Queues[K]) WithSpares() *Queues[K] {
	l.spares = max(1, l.permits/permitsPerSpare)
	return l
}

// WithSpares is as for Queues. A credential's cap binds spare permits too.
func (s *CappedQueue) WithSpares() *CappedQueue {
	s.all.WithSpares()
	return s
}

// spares knows who has any of a queue's permits, and so to whom its spare ones are open.
type spares struct {
	most, inUse int
	credentials map[string]int
	users       map[Caller]int
}

func newSpares(most int) spares {
	if most == 0 {
		return spares{}
	}
	return spares{most: most, credentials: map[string]int{}, users: map[Caller]int{}}
}

// add notes that a caller has taken or returned a permit of any kind.
func (s *spares) add(who Caller, change int) {
	if s.most == 0 {
		return
	}
	s.credentials[who.Credential] += change
	s.users[who] += change
	if s.credentials[who.Credential] == 0 {
		delete(s.credentials, who.Credential)
	}
	if s.users[who] == 0 {
		delete(s.users, who)
	}
}

// mayServe reports whether a spare permit is free for some user of a credential.
func (s *spares) mayServe(credential string) bool {
	return s.inUse < s.most/2 || s.inUse < s.most && s.credentials[credential] == 0
}

func (s *spares) areOpenTo(who Caller) bool { return s.mayServe(who.Credential) && s.users[who] == 0 }

// firstIn returns a waiter to whom a spare permit is open, if there is one. It passes over only those who have permits,
// so the length of the queue does not matter.
func (s *spares) firstIn(waiting *fairQueue) *waiter {
	if s.inUse == s.most {
		return nil
	}
	for credential := range waiting.root.children {
		if !s.mayServe(credential.name) {
			continue
		}
		for stage := range credential.children {
			for user := range stage.children {
				if w := user.order.Front().Value.(*waiter); s.areOpenTo(w.who) {
					return w
				}
			}
		}
	}
	return nil
}
