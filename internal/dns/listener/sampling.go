package listener

import (
	"errors"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/dns/admission"
	"github.com/stripedns/stripedns/internal/dns/socketfilter"
)

// updateSampling makes the worker's sockets apply the gate's admission.Sampling, after a batch from queue.
func (w *worker) updateSampling(queue admission.Queue) {
	sampling, hasChanged := w.gate.UpdateSampling(queue, w.driver.GetTime().Sub(w.server.startedAt))
	if hasChanged {
		for _, listener := range w.udpListeners {
			if err := listener.setSampling(sampling); err != nil {
				err = errors.Join(err, listener.setSampling(nil))
				w.server.samplingWarning.Do(func() {
					w.server.backend.Logger.Warn("cannot attach the socket filter, which needs a net.core.optmem_max of 131072", "error", err)
				})
			}
		}
	}
	if len(sampling) > 0 && !w.isSamplingScheduled {
		w.isSamplingScheduled = true
		time.AfterFunc(admission.FullDelay, func() { w.driver.RunBatch(w.handleSamplingTimeout) })
	}
}

func (w *worker) handleSamplingTimeout() {
	w.isSamplingScheduled = false
	if w.server.taskCtx.Err() == nil {
		w.updateSampling(admission.Queue{})
	}
}

func (l *udpListener) setSampling(sampling admission.Sampling) error {
	s := l.worker.server
	program, err := socketfilter.Compile(sampling, socketfilter.Options{
		State: s.policy.GetState(), IsIPv4: l.conn.LocalAddress().Addr().Is4(), Exempt: slices.Concat(s.config.Proxies, s.limits.Load().ExemptFromQuotas),
	})
	if err == nil {
		err = l.conn.SetFilter(program)
	}
	l.overflow.takeSample(l.conn)
	l.overflow.hasFilter.Store(len(sampling) > 0)
	return err
}
