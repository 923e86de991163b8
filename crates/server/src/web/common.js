// API requests and element construction. Text enters the page only as text nodes.

const TOKEN_KEY = "deltastore-token";

export const getToken = () => sessionStorage.getItem(TOKEN_KEY);
export const setToken = (token) => sessionStorage.setItem(TOKEN_KEY, token);
export const clearToken = () => sessionStorage.removeItem(TOKEN_KEY);

/** Sends `GET /v1/{resource}/{path}`, and throws an Error with a `code` unless it succeeds. */
export async function sendRequest(resource, path, query = {}) {
  const segments = path === null ? [] : path.split("/");
  // The browser would resolve these, and so request another resource.
  if (segments.some((segment) => segment === "." || segment === "..")) {
    throw new Error(`path=${path} contains a "." or ".." segment`);
  }
  const target = ["/v1", resource, ...segments.map(encodeURIComponent)].join("/");
  const parameters = new URLSearchParams(Object.entries(query).filter(([, value]) => value));
  const headers = { Authorization: `Bearer ${getToken()}` };
  const response = await fetch(`${target}?${parameters}`, { headers, cache: "no-store" });
  if (response.ok) return response;
  const reply = await response.json().catch(() => ({ message: `status=${response.status}` }));
  throw Object.assign(new Error(reply.message), { code: reply.error });
}

export const requestJson = async (...request) => (await sendRequest(...request)).json();

export function showError(error) {
  const element = document.getElementById("error");
  element.textContent = error?.message ?? "";
  element.hidden = !error;
}

export function createElement(name, properties = {}, ...children) {
  const element = Object.assign(document.createElement(name), properties);
  element.append(...children.flat().filter((child) => child !== null));
  return element;
}

export const createBadge = (text) => createElement("span", { className: "badge" }, text);
export const createLink = (route, text) =>
  createElement("a", { href: `#${new URLSearchParams(route)}` }, text);

/** Returns a button that is disabled while `action` runs, and shows its error. */
export function createButton(label, action) {
  const button = createElement("button", { type: "button" }, label);
  button.onclick = async () => {
    button.disabled = true;
    await action().catch(showError);
    button.disabled = false;
  };
  return button;
}

/** Returns a row of `cells`; the one at `wideIndex` takes the remaining width. */
export function createRow(cells, wideIndex) {
  const row = createElement("tr", {}, cells.map((cell) => createElement("td", {}, cell)));
  const wideCell = row.cells[wideIndex];
  Object.assign(wideCell, { className: "wide", title: wideCell.textContent });
  return row;
}

export function createTable(headings, rows = []) {
  const head = createElement("tr", {}, headings.map((text) => createElement("th", {}, text)));
  const sections = [createElement("thead", {}, head), createElement("tbody", {}, rows)];
  return createElement("table", {}, sections);
}

/** Returns a table and its "More" button. `loadPage(cursor)` gives `[rows, nextCursor]`. */
export async function createPagedTable(headings, loadPage) {
  const table = createTable(headings);
  let cursor = null;
  const appendPage = async () => {
    let rows;
    do [rows, cursor] = await loadPage(cursor);
    while (rows.length === 0 && cursor !== null);
    table.tBodies[0].append(...rows);
    button.hidden = cursor === null;
  };
  const button = createButton("More", appendPage);
  await appendPage();
  return [table, button];
}

/** Returns `path` with each directory as a link to its listing. */
export function createPathLinks(path) {
  const segments = path.split("/");
  return segments.flatMap((segment, index) => {
    if (index === segments.length - 1) return [createLink({ view: "history", path }, segment)];
    const prefix = `${segments.slice(0, index + 1).join("/")}/`;
    return [createLink({ view: "files", prefix }, segment), "/"];
  });
}

export function formatBytes(byteCount) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];
  const exponent = Math.min(Math.floor(Math.log2(Math.max(byteCount, 1)) / 10), units.length - 1);
  return `${(byteCount / 1024 ** exponent).toFixed(exponent ? 1 : 0)} ${units[exponent]}`;
}

export const formatTime = (time) => `${time.slice(0, 19).replace("T", " ")}Z`;
export const formatSize = (version) => (version.deleted ? "deleted" : formatBytes(version.size));
