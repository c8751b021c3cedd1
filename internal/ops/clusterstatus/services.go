package clusterstatus

import (
	"context"
	"fmt"

	"github.com/stripedns/stripedns/internal/base/singleton"
	"github.com/stripedns/stripedns/internal/kv"
)

// ServiceStatus describes a running instance of a background service.
type ServiceStatus struct {
	Name   singleton.Name `json:"name"`
	Server kv.ServerID    `json:"server"`
	// Failure is empty unless the service is stalled. It stays so only if no other server does better.
	Failure string `json:"failure,omitempty"`
}

func describeServices(ctx context.Context, fleet Fleet) (services []ServiceStatus) {
	for _, state := range fleet.ListServices(ctx) {
		services = append(services, ServiceStatus{state.Service, kv.ServerID(state.Member), state.Failure})
	}
	return services
}

func (s *Status) addServiceProblems(list *problemList) {
	for _, service := range s.Services {
		list.addIf(service.Failure != "", Warning, fmt.Sprintf("the %s makes no progress", service.Name),
			fmt.Sprintf("server %d: %s", service.Server, service.Failure))
	}
}
