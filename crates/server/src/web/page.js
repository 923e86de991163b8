// Routing by the URL's fragment, sign-in, the file listing and the cluster's health.

import {
  clearToken, createBadge, createElement, createPagedTable, createPathLinks, createRow,
  createTable, formatBytes, formatSize, formatTime, getToken, requestJson, setToken, showError,
} from "./common.js";
import { renderHistory } from "./history.js";

const PAGE_LENGTH = 500;

function createForm(label, inputProperties, buttonLabel, submitValue) {
  const input = createElement("input", inputProperties);
  const onsubmit = (event) => {
    event.preventDefault();
    submitValue(input.value);
  };
  const button = createElement("button", {}, buttonLabel);
  return createElement("form", { onsubmit }, createElement("label", {}, `${label} `, input), button);
}

function renderSignIn() {
  const signIn = (token) => {
    setToken(token.trim());
    renderPage();
  };
  const input = { type: "password", required: true, pattern: "\\s*[!-~]+\\s*" };
  return [
    createElement("h1", {}, "Sign in"),
    createForm("Token", input, "Sign in", signIn),
    createElement("p", {}, "An operator creates one with `deltastore token create`."),
  ];
}

function createFileRow({ path, heads }) {
  // The texts have fractions of differing lengths, so they do not sort like the times.
  const getTime = (version) => Date.parse(version.time);
  const newest = heads.reduce((left, right) => (getTime(right) > getTime(left) ? right : left));
  const badge = heads.length > 1 ? createBadge(`${heads.length} heads`) : null;
  const cells = [createPathLinks(path), badge, formatSize(newest), newest.author];
  return createRow([...cells, formatTime(newest.time)], 0);
}

async function renderFiles(route) {
  const prefix = route.get("prefix") ?? "";
  const [table, button] = await createPagedTable(["Path", "", "Size", "Author", "Time"], async (cursor) => {
    const page = await requestJson("list", null, { prefix, limit: PAGE_LENGTH, cursor });
    return [page.files.map(createFileRow), page.next_cursor];
  });
  const openPrefix = (text) => (location.hash = new URLSearchParams({ view: "files", prefix: text }));
  const form = createForm("Prefix", { value: prefix, placeholder: "depot/" }, "List", openPrefix);
  const emptyNote = createElement("p", {}, "No file that you may read has this prefix.");
  const content = table.tBodies[0].rows.length > 0 ? [table, button] : [emptyNote];
  return [createElement("h1", {}, prefix || "All depots"), form, ...content];
}

function createNodeRow({ name, status, failure }) {
  if (status === null) {
    return createRow([name, [createBadge("unreachable"), failure.message], "", "", "", "", ""], 1);
  }
  const blockers = status.blocked_on.length > 0 ? `waits for ${status.blocked_on.join(", ")}` : "";
  const cells = [
    name,
    status.state === "ready" ? "ready" : [createBadge("catching up"), blockers],
    formatBytes(status.content_bytes),
    formatBytes(status.free_bytes),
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
  const headings = ["Node", "State", "Stored", "Free", "Pending", "Replication lag", "Damaged"];
  return [
    createElement("h2", {}, `Site ${site.name} `, site.state === "active" ? null : createBadge(site.state)),
    createElement("p", {}, summary),
    createTable(headings, nodes.map(createNodeRow)),
  ];
}

async function renderCluster() {
  const { layout, nodes } = await requestJson("cluster", null);
  const sites = layout.sites.flatMap((site) => renderSite(site, nodes));
  return [createElement("h1", {}, "Cluster"), ...sites];
}

const VIEWS = new Map([["files", renderFiles], ["history", renderHistory], ["cluster", renderCluster]]);
let renderCount = 0;

async function renderPage() {
  const renderNumber = ++renderCount;
  const route = new URLSearchParams(location.hash.slice(1));
  let [content, error] = [[], null];
  try {
    if (getToken() !== null) content = await (VIEWS.get(route.get("view")) ?? renderFiles)(route);
  } catch (cause) {
    error = cause;
  }
  // The user has navigated again while this view loaded.
  if (renderNumber !== renderCount) return;
  if (error?.code === "unauthenticated") clearToken();
  showError(error);
  document.getElementById("sign-out").hidden = getToken() === null;
  document.querySelector("main").replaceChildren(...(getToken() === null ? renderSignIn() : content));
}

document.getElementById("sign-out").onclick = () => {
  clearToken();
  renderPage();
};
addEventListener("hashchange", renderPage);
renderPage();
