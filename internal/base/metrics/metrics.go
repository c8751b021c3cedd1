// Package metrics exposes to Prometheus the counters that components keep in their own fields.
package metrics

import "github.com/prometheus/client_golang/prometheus"

// Source is a component that reports its current values at each scrape.
type Source interface {
	WriteMetrics(Writer)
}

// NewCollector returns a collector that scrapes source.
func NewCollector(source Source) prometheus.Collector {
	return prometheus.CollectorFunc(func(samples chan<- prometheus.Metric) { source.WriteMetrics(samples) })
}

// Writer receives the samples of one scrape. It puts "stripedns_" before each name.
type Writer chan<- prometheus.Metric

// WriteCounter adds a counter without labels.
func (w Writer) WriteCounter(name, help string, value uint64) {
	w <- prometheus.MustNewConstMetric(describe(name, help), prometheus.CounterValue, float64(value))
}

// WriteGauge adds a gauge without labels.
func (w Writer) WriteGauge(name, help string, value float64) {
	w <- prometheus.MustNewConstMetric(describe(name, help), prometheus.GaugeValue, value)
}

// WriteCounters adds a counter with one label. values is keyed by the label's value.
func (w Writer) WriteCounters(name, help, label string, values map[string]uint64) {
	for labelValue, value := range values {
		w <- prometheus.MustNewConstMetric(describe(name, help, label), prometheus.CounterValue, float64(value), labelValue)
	}
}

// WriteGauges adds a gauge with one label. values is keyed by the label's value.
func (w Writer) WriteGauges(name, help, label string, values map[string]int) {
	for labelValue, value := range values {
		w <- prometheus.MustNewConstMetric(describe(name, help, label), prometheus.GaugeValue, float64(value), labelValue)
	}
}

// WriteGaugeMatrix adds a gauge with two labels. values is keyed by their values.
func (w Writer) WriteGaugeMatrix(name, help string, labels [2]string, values map[[2]string]float64) {
	description := describe(name, help, labels[:]...)
	for labelValues, value := range values {
		w <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, value, labelValues[:]...)
	}
}

// WriteHistogram adds a histogram. buckets maps each upper bound to its cumulative count.
func (w Writer) WriteHistogram(name, help string, count uint64, sum float64, buckets map[float64]uint64) {
	w <- prometheus.MustNewConstHistogram(describe(name, help), count, sum, buckets)
}

// Family is a metric with any number of labels.
type Family struct {
	out         Writer
	description *prometheus.Desc
}

// NewFamily returns a metric whose samples go to w.
func (w Writer) NewFamily(name, help string, labels ...string) Family {
	return Family{w, describe(name, help, labels...)}
}

// WriteCounter adds one counter.
func (f Family) WriteCounter(value uint64, labelValues ...string) {
	f.out <- prometheus.MustNewConstMetric(f.description, prometheus.CounterValue, float64(value), labelValues...)
}

// WriteHistogram adds one histogram. buckets maps each upper bound to its cumulative count.
func (f Family) WriteHistogram(count uint64, sum float64, buckets map[float64]uint64, labelValues ...string) {
	f.out <- prometheus.MustNewConstHistogram(f.description, count, sum, buckets, labelValues...)
}

func describe(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("stripedns_"+name, help, labels, nil)
}
