package httpapi

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"net/http"
	"net/netip"
	"slices"
	"strings"

	"github.com/stripedns/stripedns/internal/catalog"
)

const (
	defaultKind, secondaryKind = "Native", "Slave"
	// maxLabelSize bounds a setting, which every process keeps in memory.
	maxLabelSize = 255
)

// kindsByAlias maps the spellings that PowerDNS accepts, in lower case, to the one that it returns.
var kindsByAlias = map[string]string{
	"native": defaultKind, "master": "Master", "primary": "Master", "slave": secondaryKind, "secondary": secondaryKind,
}

// zoneSettings holds every setting of a PowerDNS zone in a request to create or change one. An absent one keeps its value.
type zoneSettings struct {
	Kind       string  `json:"kind"`
	Account    *string `json:"account"`
	SOAEditAPI *string `json:"soa_edit_api"`
	// The API cannot change the remaining settings. A request may repeat their current values.
	Masters          *[]string `json:"masters"`
	DNSSEC           *bool     `json:"dnssec"`
	Presigned        *bool     `json:"presigned"`
	NSEC3Param       *string   `json:"nsec3param"`
	APIRectify       *bool     `json:"api_rectify"`
	NSEC3Narrow      bool      `json:"nsec3narrow"`
	SOAEdit          string    `json:"soa_edit"`
	Catalog          string    `json:"catalog"`
	MasterTSIGKeyIDs []string  `json:"master_tsig_key_ids"`
	SlaveTSIGKeyIDs  []string  `json:"slave_tsig_key_ids"`
}

// getLabelChange returns the labels that the request sets, or an error if it changes any other setting of served.
func (s *zoneSettings) getLabelChange(served *catalog.Zone) (catalog.LabelChange, error) {
	change := catalog.LabelChange{Account: s.Account, SOAEditAPI: s.SOAEditAPI}
	kind, isKnown := kindsByAlias[strings.ToLower(s.Kind)]
	switch {
	case s.Kind == "":
	case !isKnown || kind == secondaryKind && !served.IsSecondary():
		return change, newError(http.StatusUnprocessableEntity,
			"kind is %q, expected Native or Master: the API does not create secondary or catalog zones", s.Kind)
	case kind != secondaryKind && served.IsSecondary():
		return change, newError(http.StatusUnprocessableEntity,
			"kind is %q, but only `stripedns zone promote` makes a secondary zone a primary", s.Kind)
	case kind == defaultKind:
		change.Kind = new("")
	case kind != secondaryKind:
		change.Kind = &kind
	}
	if labels := change.ApplyTo(catalog.ZoneLabels{}); max(len(labels.Account), len(labels.SOAEditAPI)) > maxLabelSize {
		return change, newError(http.StatusUnprocessableEntity, "account or soa_edit_api is longer than %d bytes", maxLabelSize)
	}
	return change, s.checkReadOnlySettings(describeZone(served, 0))
}

func (s *zoneSettings) checkReadOnlySettings(current zoneDescription) error {
	const signingHint, unsupported = "use `stripedns zone sign` or `zone unsign`", "the cluster has no such feature"
	for _, setting := range []struct {
		name      string
		isChanged bool
		hint      string
	}{
		{"masters", s.Masters != nil && !slices.EqualFunc(*s.Masters, current.Masters, isSamePrimary),
			"use `stripedns zone import --from-primary --follow`"},
		{"dnssec", s.DNSSEC != nil && *s.DNSSEC != current.DNSSEC, signingHint},
		{"presigned", s.Presigned != nil && *s.Presigned != current.Presigned, signingHint},
		{"nsec3param", s.NSEC3Param != nil && !strings.EqualFold(strings.Join(strings.Fields(*s.NSEC3Param), " "), current.NSEC3Param),
			signingHint},
		{"api_rectify", s.APIRectify != nil && !*s.APIRectify && current.DNSSEC && !current.Presigned,
			"every change of a signed zone is rectified"},
		{"nsec3narrow", s.NSEC3Narrow, unsupported},
		{"soa_edit", s.SOAEdit != "", unsupported},
		{"catalog", s.Catalog != "", unsupported},
		{"master_tsig_key_ids", len(s.MasterTSIGKeyIDs) > 0, "use `stripedns key create`"},
		{"slave_tsig_key_ids", len(s.SlaveTSIGKeyIDs) > 0, "use `stripedns zone import --key-file`"},
	} {
		if setting.isChanged {
			return newError(http.StatusUnprocessableEntity, "the API cannot set %s: %s", setting.name, setting.hint)
		}
	}
	return nil
}

// isSamePrimary reports whether requested, whose port defaults to 53, is the address and port current.
func isSamePrimary(requested, current string) bool {
	if address, err := netip.ParseAddr(requested); err == nil {
		return netip.AddrPortFrom(address, 53).String() == current
	}
	address, err := netip.ParseAddrPort(requested)
	return err == nil && address.String() == current
}

// formatNSEC3Param returns the setting nsec3param, whose flags are 1 for opt-out. It is empty without NSEC3.
func formatNSEC3Param(served *catalog.Zone) string {
	chain, flags := served.Layout.Chain, 0
	if chain == nil || !chain.IsHashed {
		return ""
	}
	if served.Signing != nil && served.Signing.Policy.IsOptOut {
		flags = 1
	}
	return fmt.Sprintf("1 %d %d %s", flags, chain.Iterations, cmp.Or(hex.EncodeToString(chain.Salt), "-"))
}

func (h *Handler) putZone(e *exchange) error {
	apex, err := e.getApex()
	if err == nil {
		err = h.authorizeZoneChange(e, apex)
	}
	if err != nil {
		return err
	}
	stripe, err := h.readStripe(e, apex, apex)
	if err != nil {
		return err
	}
	content, err := h.readBody(e, maxPatchBytes)
	if err != nil {
		return err
	}
	body, err := decodeBody[zoneSettings](content)
	if err != nil {
		return err
	}
	change, err := body.getLabelChange(stripe.Zone)
	if err == nil && change.ApplyTo(stripe.Zone.Labels) != stripe.Zone.Labels {
		ctx, cancel := context.WithTimeout(e.request.Context(), catalogTimeout)
		defer cancel()
		err = h.catalog.ChangeZoneLabels(ctx, apex, change)
	}
	if err == nil {
		e.WriteHeader(http.StatusNoContent)
	}
	return err
}
