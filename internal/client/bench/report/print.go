package report

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/dustin/go-humanize"
)

func (in Interval) String() string {
	text := fmt.Sprintf("%6d pushes %6d fetches %5d misses   p99 %7.1f ms   max %7.1f ms",
		in.Pushes, in.Fetches, in.Misses, in.P99, in.Max)
	if in.Memory > 0 {
		text += fmt.Sprintf("   rss %s   disk %s", size(in.Memory), size(in.Disk))
	}
	return text
}

// String lays the result out for a person, with the headline last.
func (r *Result) String() string {
	var b strings.Builder
	for _, message := range slices.Sorted(maps.Keys(r.Errors)) {
		fmt.Fprintf(&b, "%d x %s\n", r.Errors[message], message)
	}
	table := tabwriter.NewWriter(&b, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nwait in ms\tcount\tmisses\tp50\tp90\tp99\tp99.9\tmax")
	printSeries(table, "", r.Series)
	if len(r.Nodes) > 1 {
		printSeries(table, "push via ", r.Nodes)
	}
	fmt.Fprintln(table, "\nsizes\tcount\tmean\tp50\tp90\tp99\tp99.9\tmax")
	for _, name := range slices.Sorted(maps.Keys(r.Sizes)) {
		h := r.Sizes[name]
		fmt.Fprintf(table, "%s\t%d\t%.1f\t%d\t%d\t%d\t%d\t%d\n", name, h.Count, float64(h.Sum)/float64(h.Count),
			h.Quantile(0.5), h.Quantile(0.9), h.Quantile(0.99), h.Quantile(0.999), h.Max)
	}
	_ = table.Flush() // a strings.Builder never fails

	if own := r.OwnRefs; own.Listings > 0 {
		fmt.Fprintf(&b, "\nown branches: %d of %d listings left some out, %d in all", own.Incomplete, own.Listings, own.Missing)
	}
	fmt.Fprintf(&b, "\ngenerator: %.2f ms of CPU per push, peak rss %s\n",
		r.PerPush(r.Generator), size(r.Generator.PeakMemory))
	if s := r.Server; s.CPUSeconds > 0 {
		fmt.Fprintf(&b, "server: %.2f ms of CPU per push, %.1f cores, peak rss %s (largest %s), disk %s (%+d MiB)\n",
			r.PerPush(s), s.CPUSeconds/r.Seconds, size(s.PeakMemory), size(s.LargestMemory),
			size(s.Disk), s.DiskGrowth>>20)
	}
	push := entry(r.Series, Push)
	fmt.Fprintf(&b, "%.0f pushes/s, %.0f fetches/s; push p50 %v ms, p99 %v ms; %d missed, %d wrong answers\n",
		r.PerSecond(Push), r.PerSecond(Fetch), push.Quantile(0.5), push.Quantile(0.99), push.Misses, r.Wrong)
	return b.String()
}

func printSeries(table *tabwriter.Writer, prefix string, series map[string]*Series) {
	for _, name := range slices.Sorted(maps.Keys(series)) {
		s := series[name]
		fmt.Fprintf(table, "%s%s\t%d\t%d\t%v\t%v\t%v\t%v\t%.1f\n", prefix, name, s.Micros.Count+s.Misses, s.Misses,
			s.Quantile(0.5), s.Quantile(0.9), s.Quantile(0.99), s.Quantile(0.999), float64(s.Micros.Max)/1000)
	}
}

func size(bytes int64) string { return humanize.IBytes(uint64(bytes)) }
