package faults

import (
	"errors"
	"syscall"

	"coppice.dev/coppice/test/faults/record"
	"coppice.dev/coppice/test/seaweed"
)

var bucketFaults = []fault{
	{name: "bucket-volume", play: func(r *run) error { return r.killInBucket("volume server", r.Bucket.Volumes) }},
	{name: "bucket-master", play: func(r *run) error { return r.killInBucket("master", r.Bucket.Masters) }},
	{name: "bucket-down", play: (*run).loseBucket},
	{name: "bucket-frozen", play: (*run).freezeBucket},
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
