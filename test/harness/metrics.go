package harness

import (
	"fmt"
	"net/http"

	"github.com/prometheus/common/expfmt"
	prometheusmodel "github.com/prometheus/common/model"
)

// TryReadMetric returns the sum, over all label values, of the counter or gauge called name. The
// process must accept HTTP without TLS, as those of `dev` do. Any goroutine may call it.
func (p *Process) TryReadMetric(name string) (float64, error) {
	request, err := http.NewRequest(http.MethodGet, "http://"+p.HTTP+"/metrics", nil)
	if err != nil {
		return 0, err
	}
	request.Header.Set("X-API-Key", p.cluster.File.APIToken)
	response, err := (&http.Client{Timeout: exchangeTimeout}).Do(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	parser := expfmt.NewTextParser(prometheusmodel.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	if err != nil {
		return 0, fmt.Errorf("GET %s: %s: %w", request.URL, response.Status, err)
	}
	if families[name] == nil {
		return 0, fmt.Errorf("GET %s: %s has no metric %s", request.URL, response.Status, name)
	}
	var sum float64
	for _, metric := range families[name].GetMetric() {
		sum += metric.GetCounter().GetValue() + metric.GetGauge().GetValue()
	}
	return sum, nil
}

// ReadMetric is TryReadMetric that must succeed.
func (p *Process) ReadMetric(name string) float64 {
	p.cluster.t.Helper()
	value, err := p.TryReadMetric(name)
	if err != nil {
		p.cluster.t.Fatal(err)
	}
	return value
}
