package api_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/dns/rule"
	"github.com/stripedns/stripedns/internal/httpapi"
	"github.com/stripedns/stripedns/internal/httpapi/apitest"
	"github.com/stripedns/stripedns/internal/ops/admin"
	"github.com/stripedns/stripedns/internal/ops/defense"
	"github.com/stripedns/stripedns/test/harness"
)

func TestDashboardBlocksASuffix(t *testing.T) {
	page, cluster := openCluster(t, harness.Options{})
	token := decodeJSON[admin.Secret](t, cluster.Run("token", "create", "operator", "--operator", "--json")).Token
	const name, key = `<b\ id=injected>.example.`, `\060b\032id\061injected\062.example.`
	cluster.Gateways[0].Query(name, dns.TypeA)
	page.openView("attack")
	page.click(fmt.Sprintf(`[aria-label=%q]`, "Block the suffix "+key))
	page.waitForValue(`document.getElementById("rule-suffixes").value`, key)
	page.evaluate(fmt.Sprintf(`document.getElementById("rule-action").value = "truncate", document.getElementById("rule-comment").value = %q`, markup))
	page.click("#rule-form button")
	page.confirmAction(token)
	page.waitForText("#rule-outcome", "truncate suffix "+key)
	page.waitForText("#rules td", "6/6")
	page.waitForText("#rules td", markup)
	_, _ = harness.Exchange("udp", cluster.Gateways[0].DNS, new(dns.Msg).SetQuestion("a."+name, dns.TypeA), nil) // The count shows its arrival.
	page.waitForValue(`document.querySelector('#rules [data-heading="Matches"]').textContent`, 1)
	page.waitForCount("#injected", 0)
	page.click("#rules button")
	page.confirmAction(token)
	page.waitForText("#rules caption", "No rule is in force.")

	page.evaluate(`document.getElementById("rule-suffixes").value = "example"`)
	page.click("#rule-form button")
	page.confirmAction(token)
	page.waitForText("#action-error", "needs confirmation")
	// The next dialog opens before the event of this one's closing.
	page.evaluate(`["#action-cancel", "#rule-confirm", "#rule-form button"].forEach((selector) => document.querySelector(selector).click())`)
	page.confirmAction(token)
	page.waitForText("#rule-outcome", "truncate suffix example.")
	page.evaluate(`document.getElementById("rule-value").value = 50`)
	page.click("#setting-form button")
	page.confirmAction(token)
	page.waitForText("#rules td", "set limits.responses_per_second=50")
	page.expectNoProblems()
}

// floodedFleet is an httpapi.Defense that only reads. One cell of its 600 servers is missing.
type floodedFleet struct{ httpapi.Defense }

func describeLostCell() defense.Coverage {
	coverage := defense.Coverage{FrontEndCount: 600}
	for id := 61; id <= 90; id++ {
		coverage.Missing = append(coverage.Missing, defense.MissingFrontEnd{Name: fmt.Sprintf("server %d of cell1", id)})
	}
	return coverage
}

func (floodedFleet) GetTop(_ context.Context, cell string, rowCount int) (*defense.Top, error) {
	top := &defense.Top{QueriesPerSecond: 10e6, Coverage: describeLostCell(), Types: []defense.TopRow{{Key: "A", QueriesPerSecond: 10e6, Share: 1}}}
	if cell != "" {
		top.Coverage = defense.Coverage{FrontEndCount: 30, Missing: []defense.MissingFrontEnd{}}
	}
	for index := range rowCount {
		share := 0.6 / float64(1+9*index)
		top.Suffixes = append(top.Suffixes, defense.TopRow{Key: fmt.Sprintf("victim%0*d.example.", 56*(index/9), index), QueriesPerSecond: 10e6 * share, Share: share})
		top.Networks = append(top.Networks, defense.TopRow{Key: fmt.Sprintf("2001:db8:%x::/48", 0xff00+index), QueriesPerSecond: 1e6 * share, Share: share / 10})
	}
	return top, nil
}

func (floodedFleet) ListRules(context.Context) (*defense.RuleList, error) {
	list := &defense.RuleList{Coverage: describeLostCell()}
	for index, source := range []rule.Rule{
		{Action: rule.Drop, Suffixes: []string{"victim0.example."}, Comment: markup},
		{Action: rule.Truncate, Types: []string{"ANY"}, Networks: []string{"192.0.2.0/24", "2001:db8:ff00::/48"}, IsTrial: true},
		{Action: rule.Override, Setting: rule.ResponseBytesPerSecond, Value: 100_000},
	} {
		list.Rules = append(list.Rules, defense.RuleStatus{
			Entry:       defense.Entry{ID: fmt.Sprintf("%010d", index), Rule: source, Author: "certificate 5f3a9c0e1b7d4a2f8c6e0d9b3a7f1c42", ExpiresAt: time.Now()},
			Description: source.String(), AppliedCount: 570, FrontEndCount: 600, MatchCount: 1_234_567_890,
		})
	}
	return list, nil
}

func TestDashboardShowsAnAttackOnALargeFleet(t *testing.T) {
	page := openLargeFleet(t, &apitest.Fleet{}, func(backend *httpapi.Backend) { backend.Defense = floodedFleet{} })
	page.openView("attack")
	page.waitForText("#attack-summary", "10,000,000 queries a second over the last minute, at 570 front ends. Missing: 30 of 600 (server 61 of cell1")
	page.waitForCount("#top-suffixes tr", defense.DefaultRowCount)
	page.waitForText("#rules td", "1,234,567,890")
	page.waitForCount("#attack-cell option", 19)
	page.expectFitsScreens("attack")
	page.evaluate(`document.querySelector(".attack-lists").remove()`)
	page.expectFitsScreens("rules")
	page.evaluate(`Object.assign(document.getElementById("attack-cell"), { value: "cell2" }).dispatchEvent(new Event("change"))`)
	page.waitForText("#attack-summary", "at 30 front ends.")
}
