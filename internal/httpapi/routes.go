package httpapi

import (
	"net/http"
	"net/http/pprof"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/stripedns/stripedns/internal/httpapi/dashboard"
)

const (
	dashboardPath = "/{$}"
	// signInHelp is what a browser shows after a failed sign-in, where other clients get JSON.
	signInHelp = `%s: you are not signed in with a token that may see the dashboard.

Reload this page to sign in. Enter any user name, and a monitoring token as the password.
This command creates one:

    stripedns token create NAME --monitoring`
)

// route is one method and path, in the syntax of http.ServeMux.
type route struct {
	method, path string
	access       accessLevel
	handle       func(*exchange) error
}

// listAPIRoutes returns the routes that openapi.json describes.
func (h *Handler) listAPIRoutes() []route {
	metrics := promhttp.HandlerFor(h.backend.Metrics, promhttp.HandlerOpts{})
	return []route{
		{http.MethodGet, "/healthz", accessPublic, reportHealth(func() error { return nil })},
		{http.MethodGet, "/readyz", accessPublic, reportHealth(h.backend.CheckReady)},
		{http.MethodGet, "/metrics", accessMonitoring, adaptHandler(metrics)},
		{http.MethodGet, "/api", accessToken, serveJSON([]apiVersion{{URL: "/api/v1", Version: 1}})},
		{http.MethodGet, "/api/docs", accessToken, serveOpenAPI},
		{http.MethodGet, "/api/v1/servers", accessToken, serveJSON([]serverDescription{describeServer()})},
		{http.MethodGet, serverPath, accessToken, serveJSON(describeServer())},
		{http.MethodGet, serverPath + "/search-data", accessToken, h.searchData},
		{http.MethodPut, serverPath + "/cache/flush", accessToken, serveJSON(flushResponse{Result: "Flushed cache."})},
		{http.MethodGet, serverPath + "/token", accessToken, h.getToken},
		{http.MethodGet, zonesPath, accessToken, h.listZones},
		{http.MethodPost, zonesPath, accessToken, h.logChange("create zone", h.createZone)},
		{http.MethodGet, zonePath, accessToken, h.getZone},
		{http.MethodPatch, zonePath, accessToken, h.logChange("update", h.patchZone)},
		{http.MethodPut, zonePath, accessToken, h.logChange("change zone settings", h.putZone)},
		{http.MethodDelete, zonePath, accessToken, h.logChange("delete zone", h.deleteZone)},
		{http.MethodGet, zonePath + "/export", accessToken, h.exportZone},
		{http.MethodGet, zonePath + "/changes", accessToken, h.getChanges},
		{http.MethodPost, zonePath + "/diff", accessToken, h.logChange("diff", h.diffZone)},
		{http.MethodGet, zonePath + "/cryptokeys", accessToken, h.getCryptokeys},
		{http.MethodGet, zonePath + "/cryptokeys/{cryptokey_id}", accessToken, h.getCryptokeys},
		{http.MethodPut, zonePath + "/notify", accessToken, h.confirmZone("Nothing to do: each new serial is sent to the secondaries that `stripedns zone notify` lists")},
		{http.MethodPut, zonePath + "/axfr-retrieve", accessToken, h.refreshSecondary},
		{http.MethodPut, zonePath + "/rectify", accessToken, h.confirmZone("Rectified")},
		{http.MethodGet, "/api/v1/cluster/status", accessDashboard, h.getStatus},
		{http.MethodGet, "/api/v1/cluster/locate", accessDashboard, h.locateName},
		{http.MethodGet, "/api/v1/cluster/certificates", accessDashboard, h.listCertificates},
		{http.MethodGet, "/api/v1/cluster/plan", accessDashboard, h.getFleetPlan},
		{http.MethodPost, "/api/v1/cluster/changes", accessOperator, h.logChange("change fleet", h.changeFleet)},
		{http.MethodGet, topPath, accessDashboard, h.getTop},
		{http.MethodGet, rulesPath, accessDashboard, h.listRules},
		{http.MethodPost, rulesPath, accessOperator, h.logChange("add rule", h.addRule)},
		{http.MethodDelete, rulesPath + "/{rule_id}", accessOperator, h.logChange("remove rule", h.removeRule)},
	}
}

// listPageRoutes returns the routes for people: the dashboard's files and the profiles.
func (h *Handler) listPageRoutes() []route {
	files := adaptHandler(http.FileServerFS(dashboard.GetFiles()))
	routes := []route{{http.MethodGet, dashboardPath, accessDashboard, files}, {http.MethodGet, "/assets/{file}", accessDashboard, files}}
	if h.backend.ServesProfiles {
		for name, handler := range map[string]http.HandlerFunc{"": pprof.Index, "profile": pprof.Profile, "trace": pprof.Trace, "symbol": pprof.Symbol} {
			routes = append(routes, route{http.MethodGet, "/debug/pprof/" + name, accessCluster, adaptHandler(handler)})
		}
	}
	return routes
}

func adaptHandler(handler http.Handler) func(*exchange) error {
	return func(e *exchange) error {
		handler.ServeHTTP(e, e.request)
		return nil
	}
}
