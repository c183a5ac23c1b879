package faults

import (
	"errors"
	"fmt"
	"syscall"

	"coppice.dev/coppice/test/faults/record"
	"coppice.dev/coppice/test/lyingbucket"
	"coppice.dev/coppice/test/seaweed"
)

var bucketFaults = []fault{
	{name: "bucket-volume", needs: bucket, play: func(r *run) error { return r.killInBucket("volume server", r.Bucket.Volumes) }},
	{name: "bucket-master", needs: bucket, play: func(r *run) error { return r.killInBucket("master", r.Bucket.Masters) }},
	{name: "bucket-down", needs: bucket, play: (*run).loseBucket},
	{name: "bucket-frozen", needs: bucket, play: (*run).freezeBucket},
}

// killInBucket kills one of the bucket's three servers of a kind, which it can do without.
func (r *run) killInBucket(kind string, servers []*seaweed.Process) error {
	victim := servers[r.random.IntN(len(servers))]
	victim.Kill()
	err := r.span(record.Fault{Name: "kill a bucket's " + kind}, nil, func() error {
		defer r.linger()
		return r.awaitMajority(nil)
	})
	if err := errors.Join(err, victim.Restart()); err != nil {
		return err
	}
	return r.mend()
}

// loseBucket kills a server without which the bucket is down. Whatever needs it may fail meanwhile.
func (r *run) loseBucket() error {
	victim := []*seaweed.Process{r.Bucket.Filer, r.Bucket.Gateway}[r.random.IntN(2)]
	return r.span(record.Fault{Name: "bucket down"}, nil, func() error {
		victim.Kill()
		r.linger()
		return victim.Restart()
	})
}

// freezeBucket holds up the bucket's requests, which it carries out long after they were sent.
func (r *run) freezeBucket() error {
	return r.span(record.Fault{Name: "bucket frozen"}, nil, func() error {
		err := r.Bucket.Gateway.Signal(syscall.SIGSTOP)
		r.linger()
		r.linger()
		return errors.Join(err, r.Bucket.Gateway.Signal(syscall.SIGCONT))
	})
}

// lies lists the faults of a bucket that misbehaves.
func lies() (all []fault) {
	for _, lie := range []lyingbucket.Fault{
		lyingbucket.Drop, lyingbucket.Flip, lyingbucket.Cut, lyingbucket.Hang, lyingbucket.Slow, lyingbucket.Refuse,
	} {
		all = append(all, fault{name: "bucket-" + string(lie), play: func(r *run) error { return r.lie(lie) }, needs: lyingBucket})
	}
	return all
}

// lie has the bucket misbehave for some grace periods, in which the nodes' copies of what it was sent
// would be deleted. A bucket that answers at once, however falsely, may stop nothing.
func (r *run) lie(lie lyingbucket.Fault) error {
	err := r.span(record.Fault{Name: fmt.Sprint("bucket will ", lie)}, nil, func() error {
		r.Liar.Set(lie)
		defer r.Liar.Set(lyingbucket.Honest)
		r.linger()
		r.linger()
		err := r.await(r.Timeout, func() error {
			if r.Liar.Struck() == 0 {
				return errors.New("the fault proves nothing, for it has struck no request")
			}
			return nil
		})
		if err != nil || lie != lyingbucket.Drop && lie != lyingbucket.Flip && lie != lyingbucket.Cut {
			return err
		}
		return r.awaitMajority(nil)
	})
	if err != nil {
		return err
	}
	return r.mend()
}
