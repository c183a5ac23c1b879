// Package trial switches experiments on, by the letters of $X.
package trial

import (
	"os"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var letters = os.Getenv("X")

func On(letter string) bool { return strings.Contains(letters, letter) }

func Or[T any](letter string, on, off T) T {
	if On(letter) {
		return on
	}
	return off
}

var counts = promauto.NewCounterVec(prometheus.CounterOpts{Name: "coppice_x_total"}, []string{"what"})

func Add(what string, n int) { counts.WithLabelValues(what).Add(float64(n)) }
