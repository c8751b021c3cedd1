// Shows where a name is stored, and follows it when its shard moves.
import { markMembers } from "./fleet.js";
import { createElement, createStateLabel, getElement, getState, updateChildren } from "./format.js";
import { fetchJSON } from "./request.js";

const refreshIntervalMs = 2000;
const dataFragmentCount = 3;

let status;
// placement is the last response for a name that may exist.
let placement;
// requestNumber identifies the name that was entered last.
let requestNumber = 0;

export function renderPlacement(newStatus = status) {
  status = newStatus;
  const members = (status && placement?.nodes) || [];
  markMembers([...members, ...Object.values(placement?.cells ?? {}).flat()]);
  updateChildren(getElement("fragments"), ...members.map((id, slot) => {
    const [index, server] = [placement.fragments[slot], status.servers.find((each) => each.id === id)];
    const role = index < dataFragmentCount ? `data ${index + 1}` : `parity ${index - dataFragmentCount + 1}`;
    const item = createElement("li", "", createElement("b", "", role), `Server ${id}`,
      createElement("span", "muted", status.failure_domains[slot]), createStateLabel(server ? getState(server) : "unreachable"));
    item.dataset.server = id;
    return item;
  }));
}

function describePlacement({ name, exists, answered_by: answeredBy, stripe, zone, shard, wildcard }) {
  if (answeredBy) return `${name} is answered by ${answeredBy} Its stripe ${wildcard?.stripe ?? stripe} of zone ${zone} is in shard ${wildcard?.shard ?? shard}.`;
  if (exists === false) return `No such name: zone ${zone} stores no record at or below ${name}`;
  const caveat = exists ? "" : " The shard cannot be read, so it is unknown whether the name exists.";
  return `Stripe ${stripe} of zone ${zone} is in shard ${shard}.${caveat}`;
}

async function followName(name, number) {
  if (!document.hidden) {
    const result = await fetchJSON(`api/v1/cluster/locate?${new URLSearchParams({ name })}`).catch((error) => error);
    if (number !== requestNumber) return;
    placement = result.body?.exists === false && !result.body.answered_by ? undefined : result.body?.wildcard ?? result.body;
    updateChildren(getElement("location"), result.body ? describePlacement(result.body) : result.message);
    renderPlacement();
    if (result.isFinal) return;
  }
  setTimeout(() => number === requestNumber && followName(name, number), refreshIntervalMs);
}

getElement("locate-form").addEventListener("submit", (event) => {
  event.preventDefault();
  followName(getElement("name").value.trim(), ++requestNumber);
});
