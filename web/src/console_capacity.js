// The overview's regions, resource cells and resource table, by the demand that admission sees.

import { createDrainButton, createSettingButton, createUndoButton } from "./console_commands.js";
import {
  formatAmount,
  formatDemand,
  getAmount,
  getResourceState,
  hasLimit,
} from "./console_resource.js";
import { createElement, createLink, getElement, replaceRankedRows, updateChildren } from "./dom.js";
import { formatPercentage, sumValues } from "./format.js";

const MAX_ROW_COUNT = 15;

/** @param {ClusterStatus} status */
function showRegions({ regions, pools }) {
  const fractions = new Map(pools.map((pool) => [pool.name, pool.demand_fraction]));
  const ranking = regions.toSorted((left, right) => right.demand_fraction - left.demand_fraction);
  replaceRankedRows("region-rows", ranking, (region) => [
    region.name,
    `${formatPercentage(region.demand_fraction)} at ${region.bottleneck}`,
    `${region.up_relay_count} / ${region.relay_count}`,
    region.stream_count.toLocaleString(),
    ...["egress", "ingress", "buffer"].map((kind) =>
      formatPercentage(fractions.get(`${region.name}/${kind}`) ?? 0),
    ),
    region.closed
      ? createUndoButton("close", region.name)
      : createSettingButton("Close", "close", region.name, `Refuse new plays in ${region.name}?`),
  ]);
}

/** @param {Resource} resource @param {Set<string>} failingNames */
function createResourceCell(resource, failingNames) {
  const cell = createLink({ view: "resource", name: resource.name });
  const isFailing = resource.availability === "up" && failingNames.has(resource.name);
  cell.className = isFailing ? "failing" : resource.availability;
  cell.title = `${resource.name}: ${getResourceState(resource)}, demand ${formatDemand(resource)}`;
  cell.style.setProperty("--demand", formatPercentage(Math.min(1, resource.demand_fraction)));
  return cell;
}

/** @param {string} label @param {string} summary @param {Node[]} cells */
function createGroupPanel(label, summary, cells) {
  return createElement(
    "div",
    {},
    createElement("h3", {}, label),
    createElement("small", {}, summary),
    createElement("div", { className: "cells" }, ...cells),
  );
}

/** @param {Pool[]} pools Of one kind. */
function summarizePools(pools) {
  /** @param {string} amount */
  const sumPools = (amount) => sumValues(pools, (pool) => getAmount(pool, amount));
  if (sumPools("limit") === 0) return "no capacity";
  const [demand, limit] = ["demand", "limit"].map((name) => formatAmount(pools[0], sumPools(name)));
  return `${formatPercentage(sumPools("demand") / sumPools("limit"))}: ${demand} of ${limit}`;
}

/** @param {ClusterStatus} status */
function showResourceCells({ nodes, resources, pools, problems }) {
  const roles = new Map(nodes.map((node) => [node.name, node.role]));
  const failingNames = new Set(problems.map(({ resource }) => resource));
  /** @param {(resource: Resource) => unknown} isMember */
  const createCells = (isMember) =>
    resources.filter(isMember).map((resource) => createResourceCell(resource, failingNames));
  const labels = ["origin egress", "relay ingress", "relay buffer", "relay egress"];
  if (pools.some(({ name }) => name === "origins/disk")) labels.unshift("origin disk");
  const panels = labels.map((label) => {
    const [role, kind] = label.split(" ");
    const members = pools.filter(
      ({ name, region }) => name.endsWith(`/${kind}`) && (region ? "relay" : "origin") === role,
    );
    const cells = createCells(({ name, node }) => roles.get(node) === role && name.endsWith(kind));
    return createGroupPanel(label, summarizePools(members), cells);
  });
  const links = createCells((resource) => resource.shared_link);
  if (links.length > 0) {
    panels.splice(-3, 0, createGroupPanel("shared links", "between origins and relays", links));
  }
  updateChildren(getElement("div", "resource-groups"), panels);
}

/** @param {ClusterStatus} status */
export function showResourceTable({ resources, settings }) {
  const filter = getElement("input", "resource-filter").value.trim();
  /** @param {Resource} resource */
  const getRank = (resource) => (hasLimit(resource) ? resource.demand_fraction : -1);
  /** @param {Resource} resource */
  const createCells = (resource) => [
    createLink({ view: "resource", name: resource.name }, resource.name),
    getResourceState(resource),
    formatDemand(resource),
    resource.stream_count.toLocaleString(),
    resource.shared_link?.has_known_limit === false
      ? "unknown"
      : formatAmount(resource, getAmount(resource, "limit")),
    ...["measured", "reserved", "used"].map((amount) =>
      formatAmount(resource, getAmount(resource, amount)),
    ),
    createDrainButton(resource, settings),
  ];
  const ranking = resources
    .filter((resource) => resource.name.includes(filter))
    .sort((left, right) => getRank(right) - getRank(left));
  const hidden = replaceRankedRows("resource-rows", ranking, createCells, MAX_ROW_COUNT);
  const names = hidden.map((resource) => `${resource.name} (${formatDemand(resource)})`).join(", ");
  getElement("p", "hidden-resources").textContent =
    names && `The rows keep their order while you point at them. Not shown: ${names}`;
}

/** @param {ClusterStatus} status */
export function showCapacity(status) {
  showRegions(status);
  showResourceCells(status);
  showResourceTable(status);
}
