// The cluster's health, which is refreshed while it is on the screen.

import { createBadge, createElement, createRow, createTable, formatBytes } from "./common.js";
import { requestJson } from "./requests.js";

/** A connected site learns of a change or a lock, and gives a change its number, within this time. */
const LOG_LAG_MAX_MS = 2000;
const CONTENT_LAG_MAX_MS = 10_000;

function createNodeRow({ name, status, failure }) {
  if (status === null) {
    return createRow([name, [createBadge("unreachable"), failure.message], "", "", "", "", ""], 1);
  }
  const blockers = status.blocked_on.length > 0 ? `waits for ${status.blocked_on.join(", ")}` : "";
  const describeDisk = ({ directory, state, error }) =>
    Object.assign(createBadge(`${directory}: ${state}`), { title: error ?? "" });
  const diskBadges = status.disks.filter((disk) => disk.state !== "online").map(describeDisk);
  const cells = [
    name,
    [...diskBadges, ...(status.state === "ready" ? ["ready"] : [createBadge("catching up"), blockers])],
    formatBytes(status.content_bytes),
    [status.is_disk_full ? createBadge("full") : null, formatBytes(status.free_bytes)],
    status.pending_replication,
    `${(status.oldest_missing_age_ms / 1000).toFixed(1)} s`,
    status.damaged_count,
  ];
  return createRow(cells, 1);
}

function renderSite(site, reports) {
  const nodes = reports.filter((report) => site.nodes.some((node) => node.name === report.name));
  const sumField = (name) => nodes.reduce((sum, node) => sum + (node.status?.[name] ?? 0), 0);
  const [fullBytes, storedBytes] = [sumField("logical_bytes"), sumField("content_bytes")];
  const summary = `${formatBytes(fullBytes)} as full copies, stored in ${formatBytes(storedBytes)}: `
    + `${formatBytes(Math.max(fullBytes - storedBytes, 0))} saved.`;
  const answerCount = nodes.filter((node) => node.status !== null).length;
  const partialBadge = createBadge(`partial: ${answerCount} of ${nodes.length} nodes`);
  const headings = ["Node", "State", "Stored", "Free", "Pending", "Replication lag", "Damaged"];
  return [
    createElement("h2", {}, `Site ${site.name} `, site.state === "active" ? null : createBadge(site.state)),
    createElement("p", {}, answerCount < nodes.length ? partialBadge : null, summary),
    createTable(headings, nodes.map(createNodeRow)),
  ];
}

/** Returns why the site of this node may lack acknowledged saves or locks, or null. */
export async function findStalenessCause() {
  const [{ site: ownName, lag_ms: lagMs }, { layout, nodes }] = await Promise.all(["lag", "cluster"].map((name) => requestJson(name, null)));
  const listStatuses = (name) => nodes.map((node) => node.status).filter((status) => status?.site === name);
  const sites = layout.sites.filter((site) => site.state === "active");
  const reachableSites = sites.filter((site) => 2 * listStatuses(site.name).length > site.nodes.length);
  // Any two sites acknowledge a save, and a majority grants a lock.
  if (reachableSites.length < Math.max(sites.length - 1, (sites.length + 1) / 2)) return `site ${ownName} cannot reach other sites`;
  const lacksContents = listStatuses(ownName).some((status) => status.oldest_missing_age_ms > CONTENT_LAG_MAX_MS);
  if (lagMs > LOG_LAG_MAX_MS || lacksContents) return `site ${ownName} is catching up`;
  // `lagMs` omits the changes without a number.
  return nodes.some(({ status }) => status?.numbering_stall_ms > LOG_LAG_MAX_MS) ? "the sites have not numbered every change" : null;
}

export async function renderCluster() {
  const { layout, nodes } = await requestJson("cluster", null);
  const sites = layout.sites.flatMap((site) => renderSite(site, nodes));
  return [createElement("h1", {}, "Cluster"), ...sites];
}
