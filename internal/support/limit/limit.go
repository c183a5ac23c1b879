// Package limit lets tests shrink the sizes at which Coppice switches from one code path to another.
//
// A path that only a line of 4 MiB reaches is a path that no random test reaches. So each such size is
// declared with two values, and a process that has COPPICE_TINY_LIMITS=1 in its environment takes the
// second. Answers must be the same with either. A limit at which a request is refused does not belong here.
package limit

import "os"

// TinyVariable is the environment variable that selects the tiny values. It is for tests alone.
//
// With it, small random histories reach the paths of large ones, where they found two wrong answers that
// journal/differential-test.md lists. It is off because it slows a node, by a factor that was not measured. Turn it on
// in fault runs and random tests, and never in production.
const TinyVariable = "COPPICE_TINY_LIMITS"

var tinyLimits = os.Getenv(TinyVariable) == "1"

// Of returns the value of a limit in this process.
func Of[T any](usual, tiny T) T {
	if tinyLimits {
		return tiny
	}
	return usual
}
