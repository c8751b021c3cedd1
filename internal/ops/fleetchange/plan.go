// Package fleetchange turns an operator's request about many servers into one command of the catalog.
//
// The command line, the HTTP API and the dashboard all show the Plan first, and then apply it. The catalog checks what it holds
// itself. This package adds what only a poll of the servers shows, such as whether anything is left to take a drained server's shards.
package fleetchange

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/ops/clusterstatus"
)

// Action is the kind of a Request.
type Action string

// The actions.
const (
	DrainServers       Action = "drain_servers"
	DrainDomain        Action = "drain_domain"
	DrainCells         Action = "drain_cells"
	RenameDomain       Action = "rename_domain"
	LabelServers       Action = "label_servers"
	SetTransferServers Action = "set_transfer_servers"
)

// Request describes a change.
type Request struct {
	Action Action `json:"action"`
	// Servers holds selectors. For DrainDomain they are the servers that stay.
	Servers []string `json:"servers,omitempty"`
	Cells   []string `json:"cells,omitempty"`
	// Domain is a failure domain of Cell, or of the core.
	Domain string `json:"domain,omitempty"`
	Cell   string `json:"cell,omitempty"`
	// Name is the new name of a domain or a server, and Site the new site. An empty one restores a server's default.
	Name *string `json:"name,omitempty"`
	Site *string `json:"site,omitempty"`
	// IsCanceled ends a drain.
	IsCanceled bool `json:"cancel,omitempty"`
	// IsForced turns the objections that rest on the poll into consequences.
	IsForced bool `json:"force,omitempty"`
}

// Plan is a change that the cluster can apply.
type Plan struct {
	// ID is the same for two plans with the same effect.
	ID           string   `json:"id"`
	Summary      string   `json:"summary"`
	Consequences []string `json:"consequences"`
	// Result is the message after the change has ended.
	Result string `json:"-"`
	// Servers lists those that the change names.
	Servers []kv.ServerID       `json:"servers"`
	Change  catalog.FleetChange `json:"-"`
}

// planner builds one Plan.
type planner struct {
	Plan
	request *Request
	state   *catalog.State
	// getStatus polls the servers.
	getStatus func() *clusterstatus.Status
	// describe, unless nil, adds the consequences once the catalog has accepted the change.
	describe   func(next *catalog.State)
	objections []string
}

// NewPlan checks request against state, and changes nothing. It calls getStatus only if the consequences depend on it.
func NewPlan(state *catalog.State, getStatus func() *clusterstatus.Status, request Request) (*Plan, error) {
	p := &planner{Plan: Plan{Consequences: []string{}, Servers: []kv.ServerID{}}, request: &request, state: state, getStatus: getStatus}
	actions := map[Action]func() error{
		DrainServers: p.planServerDrain, DrainDomain: p.planDomainDrain, DrainCells: p.planCellDrain,
		RenameDomain: p.planRename, LabelServers: p.planLabels, SetTransferServers: p.planTransferServers,
	}
	plan := actions[request.Action]
	if plan == nil {
		return nil, fmt.Errorf("action is %.80q, expected one of %q: %w", request.Action, slices.Sorted(maps.Keys(actions)), catalog.ErrInvalid)
	}
	if err := cmp.Or(request.checkFields(), plan()); err != nil {
		return nil, err
	}
	if state.GetFormat() < kv.Format4 && len(p.Change.Drains) != 1 {
		return nil, kv.ErrUpgradeRequired
	}
	next, err := state.TryFleetChange(p.Change)
	if err != nil {
		return nil, err
	}
	if p.describe != nil {
		p.describe(next)
	}
	if len(p.objections) > 0 && !request.IsForced {
		return nil, fmt.Errorf("%s; the option force overrides this: %w", p.objections[0], catalog.ErrInvalid)
	}
	p.Consequences = append(p.Consequences, p.objections...)
	encoded, err := json.Marshal(p.Change)
	p.ID = fmt.Sprintf("%.8x", sha256.Sum256(encoded))
	return &p.Plan, err
}

// checkFields refuses a field that the action would ignore.
func (r *Request) checkFields() error {
	isOneOf := func(actions ...Action) bool { return slices.Contains(actions, r.Action) }
	for field, isIgnored := range map[string]bool{
		"servers": len(r.Servers) > 0 && isOneOf(DrainCells, RenameDomain), "cells": len(r.Cells) > 0 && !isOneOf(DrainCells),
		"domain or cell": r.Domain+r.Cell != "" && !isOneOf(DrainDomain, RenameDomain),
		"name":           r.Name != nil && !isOneOf(RenameDomain, LabelServers), "site": r.Site != nil && !isOneOf(LabelServers),
		"cancel": r.IsCanceled && !isOneOf(DrainServers, DrainDomain, DrainCells),
	} {
		if isIgnored {
			return fmt.Errorf("action %s takes no %s: %w", r.Action, field, catalog.ErrInvalid)
		}
	}
	return nil
}

// Apply submits the change. Below kv.Format4 it supports only the drain of one server.
func (p *Plan) Apply(ctx context.Context, zoneCatalog *catalog.Catalog) error {
	if len(p.Change.Drains) == 1 {
		return zoneCatalog.SetDraining(ctx, p.Servers[0], p.Change.Drains[p.Servers[0]])
	}
	return zoneCatalog.ChangeFleet(ctx, p.Change)
}

func (p *planner) addConsequence(format string, arguments ...any) {
	p.Consequences = append(p.Consequences, fmt.Sprintf(format, arguments...))
}

func (p *planner) addObjection(format string, arguments ...any) {
	p.objections = append(p.objections, fmt.Sprintf(format, arguments...))
}

func (p *planner) selectServers() (err error) {
	if p.Servers, err = SelectServers(p.state, p.request.Servers); err == nil && len(p.Servers) == 0 {
		return fmt.Errorf("action %s needs servers: %w", p.request.Action, catalog.ErrInvalid)
	}
	return err
}

func formatDomain(cell, domain string) string {
	if cell == "" {
		return "failure domain " + domain
	}
	return fmt.Sprintf("failure domain %s of cell %s", domain, cell)
}

func (p *planner) planRename() error {
	request := p.request
	if request.Name == nil {
		return fmt.Errorf("action %s needs a name: %w", request.Action, catalog.ErrInvalid)
	}
	p.Change.Rename = &catalog.DomainRename{Cell: request.Cell, From: request.Domain, To: *request.Name}
	p.Summary = fmt.Sprintf("Rename %s to %s", formatDomain(request.Cell, request.Domain), *request.Name)
	p.Result = fmt.Sprintf("renamed %s to %s", formatDomain(request.Cell, request.Domain), *request.Name)
	p.addConsequence("No shard moves, and no process needs a restart. Files and commands that add servers need the new name.")
	return nil
}

func (p *planner) planLabels() error {
	request := p.request
	if err := p.selectServers(); err != nil {
		return err
	}
	if request.Name == nil && request.Site == nil {
		return fmt.Errorf("action %s needs a name or a site: %w", request.Action, catalog.ErrInvalid)
	}
	p.Summary, p.Change.Labels = "Label "+FormatServers(p.Servers), map[kv.ServerID]catalog.Label{}
	p.Result = "labeled " + FormatServers(p.Servers)
	for _, id := range p.Servers {
		server, _ := p.state.FindFleetServer(id)
		label := server.Label
		if request.Name != nil {
			label.Name = strings.ReplaceAll(*request.Name, "{id}", fmt.Sprint(id))
		}
		label.Site = *cmp.Or(request.Site, &label.Site)
		p.Change.Labels[id] = label
	}
	p.describe = func(next *catalog.State) {
		before, _ := p.state.FindFleetServer(p.Servers[0])
		after, _ := next.FindFleetServer(p.Servers[0])
		p.addConsequence("Any client can read the names and sites in the NSID. That of server %d changes from %s to %s.",
			after.ID, before.GetIdentity(), after.GetIdentity())
	}
	return nil
}

func (p *planner) planTransferServers() error {
	if p.Change.SetsTransferServers = true; len(p.request.Servers) == 0 {
		p.Summary, p.Result = "Let any server send NOTIFY and transfers", "any server sends NOTIFY and transfers"
		p.addConsequence("The source of NOTIFY moves by itself, so secondaries and primaries must accept the address of every server of the core.")
		return nil
	}
	if err := p.selectServers(); err != nil {
		return err
	}
	p.Summary, p.Change.TransferServers = "Send NOTIFY and transfers only from "+FormatServers(p.Servers), p.Servers
	p.Result = "NOTIFY and transfers come from " + FormatServers(p.Servers)
	p.describe = func(*catalog.State) {
		var addresses []string
		domains := map[string]bool{}
		for _, server := range p.getStatus().Servers {
			if slices.Contains(p.Servers, server.ID) {
				if addresses = append(addresses, server.DNS); server.State != clusterstatus.ServerUnreachable {
					domains[server.FailureDomain] = true
				}
			}
		}
		p.addConsequence("Every other server and gateway refuses transfers. Secondaries must use %s.", strings.Join(addresses, ", "))
		p.addConsequence("Requests to secondaries and primaries come only from those servers.")
		switch {
		case len(domains) == 0:
			p.addObjection("none of them replies, so every transfer would stop")
		case len(domains) < kv.Quorum:
			p.addConsequence("Those that reply are in %s. With fewer than 3, two failures can stop all transfers.",
				clusterstatus.FormatCount(len(domains), "failure domain"))
		}
	}
	return nil
}
