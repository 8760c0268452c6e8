// The event log, and the history of one viewer or stream.

import { buildUrl } from "./api.js";
import { createStreamTakedownButton } from "./console_commands.js";
import { fetchAsOperator, runAndShowError } from "./console_requests.js";
import { createLink, createRow, getElement, getFragmentParameters } from "./dom.js";
import { formatCount, formatDuration, formatIdentifier, formatRate } from "./format.js";

const PAGE_SIZE = 100;
const FILTER_NAMES = ["viewer", "stream", "type", "since", "until"];

/** @param {Reservation} reservation */
function describePath({ state, origin, relay, rendition, position_s: position }) {
  if (!relay || state !== "admitted") return state;
  return `rendition ${rendition} from ${formatDuration(position ?? 0)} via ${origin}, ${relay}`;
}

/** @param {AuditEvent} event */
function describeEvent(event) {
  switch (event.type) {
    case "stream": {
      const paths = [event.previous_reservation ?? [], event.reservation].flat().map(describePath);
      const change = [...new Set(paths)].join(" → ");
      return event.resource ? `because of ${event.resource}: ${change}` : change;
    }
    case "refusal":
      return `${formatIdentifier(event.reason)} ${event.resource}`;
    case "playback": {
      const startup = event.startup_s > 0 ? `startup ${event.startup_s.toFixed(2)} s, ` : "";
      return `${startup}${formatCount(event.stall_count, "stall")} (${event.stall_s.toFixed(2)} s)`;
    }
    case "node": {
      const egress = `${event.node}: egress limit ${formatRate(event.egress_limit_bps)}`;
      if (event.ingress_limit_bps === undefined) return egress;
      return `${egress}, ingress limit ${formatRate(event.ingress_limit_bps)}`;
    }
    case "shared_link":
      return `${event.link}: limit ${event.limit_bps ? formatRate(event.limit_bps) : "unknown"}`;
    case "publication":
      return event.action;
    case "token_refusal": {
      const subject = event.token === "rights" ? "rights" : `${event.token} token`;
      return `${event.count} × ${subject} ${event.reason ?? ""} ${event.address ?? ""}`;
    }
    case "operator":
      return `${formatIdentifier(event.kind)} ${event.target}: ${event.enabled ? "on" : "off"}`;
    default:
      return "";
  }
}

/** @param {AuditEvent} event */
function createEventRow(event) {
  const { viewer, stream, title } = event;
  return createRow([
    new Date(event.time).toLocaleString(),
    formatIdentifier(event.type === "stream" ? event.cause : event.type),
    viewer ? createLink({ view: "events", viewer }, viewer) : "",
    stream ? createLink({ view: "events", stream }, stream) : "",
    title ? createLink({ view: "title", title }, title) : "",
    describeEvent(event),
  ]);
}

/**
 * The last millisecond of the minute or second that `text` names.
 * @param {string} text The value of a datetime-local input.
 */
function getPeriodEnd(text) {
  const time = new Date(text);
  const hasSeconds = text.split(":").length > 2;
  time.setSeconds(hasSeconds ? time.getSeconds() : 59, 999);
  return time;
}

/** Copies the fragment's filters to `form`, and returns them. @param {HTMLFormElement} form */
function loadFilters(form) {
  /** @type {Record<string, string>} */
  const filters = {};
  for (const name of FILTER_NAMES) {
    const input = form[name];
    input.value = getFragmentParameters().get(name) ?? "";
    const isTime = input.type === "datetime-local" && input.value;
    const time = name === "until" ? getPeriodEnd(input.value) : new Date(input.value);
    filters[name] = isTime ? time.toISOString() : input.value.trim();
  }
  return filters;
}

/** @param {EventPage} page */
function describeMissingEvents({ unreachable_shards: shards = [], missing_batches: gaps = [] }) {
  return [
    ...shards.map((shard) => `These events lack those of shard ${shard}: it is down.`),
    ...gaps.map(({ shard, first, last }) => {
      return `Batches ${first} to ${last} of shard ${shard} are lost, with their events.`;
    }),
  ];
}

/** @param {AbortSignal} signal */
export function showEvents(signal) {
  const form = getElement("form", "event-filters");
  const rows = getElement("tbody", "event-rows");
  const moreButton = getElement("button", "older-events");
  const warning = getElement("p", "event-warning");
  const warningTexts = new Set(); // Of every page so far.
  const filters = loadFilters(form);
  // The button ends the stream whose events are shown, so an edit of the field removes it.
  const commands = getElement("span", "stream-commands");
  form.stream.oninput = () => {
    const isShown = filters.stream && form.stream.value.trim() === filters.stream;
    commands.replaceChildren(isShown ? createStreamTakedownButton(filters.stream) : "");
  };
  form.stream.oninput();
  form.onsubmit = (event) => {
    event.preventDefault();
    const values = FILTER_NAMES.map((name) => [name, form[name].value]).filter(([, text]) => text);
    history.pushState(null, "", `#${new URLSearchParams([["view", "events"], ...values])}`);
    dispatchEvent(new Event("hashchange"));
  };

  async function loadPage() {
    moreButton.hidden = true;
    const url = buildUrl("v1/events", { ...filters, limit: PAGE_SIZE });
    rows.dataset.emptyText = "Searching…";
    /** @type {EventPage} */
    const page = await fetchAsOperator(url, { signal }).catch((error) => {
      if (!signal.aborted) {
        rows.dataset.emptyText = "The search failed";
        moreButton.hidden = !filters.cursor;
      }
      throw error;
    });
    delete rows.dataset.emptyText;
    for (const text of describeMissingEvents(page)) warningTexts.add(text);
    warning.textContent = [...warningTexts].join(" ");
    rows.append(...page.events.map(createEventRow));
    filters.cursor = page.cursor;
    moreButton.hidden = !page.has_more;
  }
  rows.replaceChildren();
  warning.replaceChildren();
  moreButton.onclick = () => runAndShowError(loadPage, signal);
  runAndShowError(loadPage, signal);
}
