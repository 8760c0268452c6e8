// The whole cluster: totals, problems, one cell for each resource, and refusals.

import { pollUrl } from "./console_requests.js";
import { getAmount, getAmountFormatter, getResourceState } from "./console_resource.js";
import { createElement, createLink, getElement, replaceRows, updateChildren } from "./dom.js";
import { formatCount, formatIdentifier } from "./format.js";

const MAX_ROW_COUNT = 15;
const MAX_PROBLEM_COUNT = 8;

/** @param {Resource} resource */
function getReservedFraction(resource) {
  return getAmount(resource, "reserved") / Math.max(1, getAmount(resource, "limit"));
}

/** @template Item @param {Item[]} items @param {(item: Item) => number} getValue */
function sumValues(items, getValue) {
  return items.reduce((total, item) => total + getValue(item), 0);
}

/** @param {ClusterStatus} status */
function showTotals({ shards, nodes }) {
  /** @param {keyof ShardCounts} field */
  const sumShards = (field) => sumValues(shards, (shard) => shard[field]).toLocaleString();
  const totals = {
    Streams: sumShards("stream_count"),
    Queued: sumShards("queued_count"),
    Paused: sumShards("paused_count"),
    Suspended: sumShards("suspended_count"),
    "Nodes up": `${nodes.filter((node) => node.availability === "up").length} / ${nodes.length}`,
  };
  const tiles = Object.entries(totals).map(([label, value]) =>
    createElement("div", {}, createElement("strong", {}, value), createElement("small", {}, label)),
  );
  updateChildren(getElement("div", "totals"), tiles);
}

/** @param {ClusterStatus} status */
function showProblems(status) {
  /** @param {{name: string, stream_count: number}} subject @param {string} state */
  const describeState = (subject, state) =>
    `${subject.name} is ${state}, with ${formatCount(subject.stream_count, "stream")}`;
  const problems = [
    ...status.unreachable_shards.map((shard) => `shard-${shard} is unreachable`),
    ...status.shards.filter((shard) => !shard.available).map(({ name }) => `${name} cannot admit`),
    ...status.unregistered_nodes.map(({ name }) => `${name} is configured, but never connected`),
    ...status.nodes
      .filter((node) => node.availability !== "up")
      .map((node) => describeState(node, node.availability)),
    ...status.resources
      .filter((resource) => getResourceState(resource) === "overcommitted")
      .map((resource) => describeState(resource, "overcommitted")),
    ...status.settings.map(({ name }) => `Operator setting: ${name}`),
  ];
  const omitted = problems.splice(MAX_PROBLEM_COUNT);
  if (omitted.length > 0) problems.push(`and ${omitted.length} more`);
  const items = problems.map((problem) => createElement("li", {}, problem));
  updateChildren(getElement("ul", "problems"), items);
}

/** @param {Resource} resource */
function createResourceCell(resource) {
  const state = getResourceState(resource);
  const percent = `${Math.round(100 * Math.min(1, getReservedFraction(resource)))}%`;
  const cell = createLink({ view: "resource", name: resource.name });
  cell.className = state;
  cell.title = `${resource.name}: ${state}, ${percent} reserved`;
  cell.style.setProperty("--reserved", percent);
  return cell;
}

/** @param {ClusterStatus} status */
function showResourceCells({ nodes, resources }) {
  const roles = new Map(nodes.map((node) => [node.name, node.role]));
  /** @type {Record<string, Resource[]>} */
  const groups = {};
  for (const resource of resources) {
    const [node, kind] = resource.name.split("/");
    (groups[`${roles.get(node)} ${kind}`] ??= []).push(resource);
  }
  const panels = Object.entries(groups).map(([label, members]) => {
    const [reserved, limit] = ["reserved", "limit"]
      .map((amount) => sumValues(members, (member) => getAmount(member, amount)))
      .map(getAmountFormatter(members[0].name));
    return createElement(
      "div",
      {},
      createElement("h3", {}, label),
      createElement("small", {}, `${reserved} of ${limit} reserved`),
      createElement("div", { className: "cells" }, ...members.map(createResourceCell)),
    );
  });
  updateChildren(getElement("div", "resource-groups"), panels);
}

/** @param {Resource[]} resources */
function showResourceTable(resources) {
  const filter = getElement("input", "resource-filter").value.trim();
  const rows = resources
    .filter((resource) => resource.name.includes(filter))
    .sort((left, right) => getReservedFraction(right) - getReservedFraction(left))
    .slice(0, MAX_ROW_COUNT)
    .map((resource) => [
      createLink({ view: "resource", name: resource.name }, resource.name),
      getResourceState(resource),
      resource.stream_count.toLocaleString(),
      ...["limit", "measured", "reserved", "used"]
        .map((amount) => getAmount(resource, amount))
        .map(getAmountFormatter(resource.name)),
    ]);
  replaceRows("resource-rows", rows);
}

/** @param {ClusterStatus["refusals"]} refusals */
function showRefusals(refusals) {
  refusals.sort((left, right) => right.count - left.count);
  const rows = [...new Set(refusals.map(({ reason }) => reason))].flatMap((reason) => {
    const matches = refusals.filter((refusal) => refusal.reason === reason);
    const total = sumValues(matches, ({ count }) => count);
    const resourceRows = matches
      .filter(({ resource }) => resource)
      .map(({ resource, count }) => ["", resource, count.toLocaleString()]);
    const totalRow = [formatIdentifier(reason), "all", total.toLocaleString()];
    return [totalRow, ...resourceRows].slice(0, MAX_ROW_COUNT);
  });
  replaceRows("refusal-rows", rows);
}

/** @param {AbortSignal} signal */
export function showOverview(signal) {
  const collator = new Intl.Collator("en", { numeric: true });
  /** @param {ClusterStatus} status */
  function showStatus(status) {
    status.resources.sort((left, right) => collator.compare(left.name, right.name));
    showTotals(status);
    showProblems(status);
    showResourceCells(status);
    showResourceTable(status.resources);
    showRefusals(status.refusals);
    getElement("input", "resource-filter").oninput = () => showResourceTable(status.resources);
  }
  pollUrl("v1/resources", showStatus, signal);
}
