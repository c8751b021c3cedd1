// The parts that the views of a zone's changes share.
import { createElement } from "./format.js";

// formatZonePath escapes a name as the ID of a zone does.
export const formatZonePath = (zone) => `api/v1/servers/localhost/zones/${zone === "." ? "=2E" : encodeURIComponent(zone.replaceAll("=", "=3D"))}`;

// createField returns a labelled input.
export function createField(id, label, attributes = {}) {
  const input = Object.assign(document.createElement("input"), { id, autocomplete: "off", spellcheck: false }, attributes);
  return createElement("label", "field", createElement("span", "muted", label), input);
}

const maxRecordLines = 50;

// createDifference returns a list item with the name of a change, its details, and its removed and added records.
export function createDifference({ name, removed, added }, ...details) {
  const createLines = (records, className, sign) => [
    ...records.slice(0, maxRecordLines).map((record) => createElement("code", className, `${sign} ${record.name} ${record.ttl} ${record.type} ${record.content}`)),
    ...(records.length > maxRecordLines ? [createElement("code", "muted", `${sign} ${records.length - maxRecordLines} more records`)] : []),
  ];
  return createElement("li", "", createElement("div", "", createElement("b", "", name), ...details),
    createElement("div", "", ...createLines(removed, "removed", "−"), ...createLines(added, "added", "+")));
}
