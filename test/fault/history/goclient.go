package history

import (
	"context"
	"errors"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/client"
)

// queryWithClient is Query through the Go client, which chooses the front ends itself.
func (r *Recorder) queryWithClient(operation *Operation, queryType uint16) *dns.Msg {
	operation.Address, operation.Call = "", r.GetElapsed()
	result, err := r.options.Client.Lookup(context.Background(), operation.Question, queryType)
	operation.Return = r.GetElapsed()
	if err == nil {
		operation.Version = getVersion(result.Message)
		return result.Message
	}
	operation.Outcome, operation.Detail = Unknown, err.Error()
	if failure, isResponse := errors.AsType[*client.RcodeError](err); isResponse && failure.Rcode != dns.RcodeServerFailure {
		operation.Outcome = Invalid
	}
	return nil
}

func (r *Recorder) updateWithClient(target *register, operation Operation) Operation {
	update := client.NewUpdate(target.zone)
	if operation.Kind == CompareAndSwap && operation.Expected == Absent {
		update.RequireNoName(target.name)
	} else if operation.Kind == CompareAndSwap {
		update.RequireRecords(target.buildRecords(operation.Expected)[0])
	}
	for _, owner := range target.listOwners() {
		update.DeleteName(owner)
	}
	if operation.Value != Absent {
		update.Add(target.buildRecords(operation.Value)...)
	}
	operation.Address, operation.Call = "", r.GetElapsed()
	err := r.options.Client.Update(context.Background(), update)
	operation.Return = r.GetElapsed()
	_, isResponse := errors.AsType[*client.RcodeError](err)
	switch {
	case err == nil:
		operation.Outcome = Succeeded
	case errors.Is(err, client.ErrUnknownOutcome):
		operation.Outcome, operation.Detail = Unknown, err.Error()
	case errors.Is(err, client.ErrPrerequisiteFailed) && operation.Kind == CompareAndSwap:
		operation.Outcome = Rejected
	case isResponse:
		operation.Outcome, operation.Detail = Invalid, err.Error()
	default:
		operation.Outcome, operation.Detail = NotApplied, err.Error()
	}
	return operation
}
