// Switches between the views of the page. The fragment of the URL names the visible one.
import { createElement, getElement, updateChildren } from "./format.js";

const views = [];
let current;
let status;
let refreshTimer;
// refreshNumber identifies the last call of refreshView, so that an earlier one schedules nothing.
let refreshNumber = 0;

// registerView adds a tab, after those of the modules that main.js imports earlier. All but id and title are optional.
//   children are the elements of the view, usually panels of createPanel.
//   renderStatus(status) receives each status of the cluster while the view is visible.
//   refresh() loads the view's own data, when it opens and then every intervalMs. The message of its exception is shown.
export function registerView({ id, title, children = [], renderStatus, refresh, intervalMs = 2000 }) {
  const error = createElement("p", "view-error");
  const element = getElement(`view-${id}`) ?? createElement("div", "view", error, ...children);
  const tab = createElement("a", "", title);
  [element.id, element.hidden, tab.href, error.role] = [`view-${id}`, true, `#${id}`, "alert"];
  document.querySelector("main").append(element);
  getElement("tabs").append(tab);
  views.push({ id, element, tab, error, renderStatus, refresh, intervalMs });
}

export function createPanel(id, title, ...children) {
  const panel = createElement("section", "panel", createElement("h2", "", title), ...children);
  panel.id = id;
  return panel;
}

// refreshView calls refresh of the visible view now, for example after a change of its form.
export async function refreshView() {
  const [view, number] = [current, ++refreshNumber];
  clearTimeout(refreshTimer);
  if (!view.refresh || document.hidden) return;
  const failure = await view.refresh().then(() => undefined, (error) => error);
  if (number !== refreshNumber) return;
  updateChildren(view.error, failure?.message ?? "");
  refreshTimer = setTimeout(refreshView, view.intervalMs);
}

export function renderView(newStatus) {
  status = newStatus;
  if (status) current.renderStatus?.(status);
}

function showView() {
  current = views.find(({ id }) => location.hash === `#${id}`) ?? views[0];
  for (const view of views) [view.element.hidden, view.tab.ariaCurrent] = view === current ? [false, "page"] : [true, null];
  renderView(status);
  refreshView();
}

export function startViews() {
  addEventListener("hashchange", showView);
  document.addEventListener("visibilitychange", refreshView);
  showView();
}
