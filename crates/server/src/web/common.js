// Element construction and formatting. Text enters the page only as text nodes.

const TIME_FORMAT = new Intl.DateTimeFormat(undefined, { dateStyle: "medium", timeStyle: "short" });

export const getDepotPrefix = (path) => path.slice(0, path.indexOf("/") + 1);
/** Applies simple case folding, as nodes do and as the flags `iu` compare. */
function foldCharacter(character) {
  const candidates = [character.toUpperCase().toLowerCase(), character.toLowerCase()];
  return candidates.find((candidate) => /^(.)\1$/iu.test(character + candidate)) ?? character;
}

export const foldPath = (path) => path.normalize().replace(/[A-Z]|\P{ASCII}/gu, foldCharacter);

/** Opens the view of `route` without its empty values. The open view is loaded again. */
export function openRoute(route) {
  const hash = `#${new URLSearchParams(Object.entries(route).filter(([, value]) => value))}`;
  if (hash === location.hash) dispatchEvent(new Event("hashchange"));
  else location.hash = hash;
}

export function showError(error) {
  if (error?.name === "AbortError") return;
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
export const createForcedBadge = ({ forced }) => (forced ? Object.assign(createBadge("forced"), { title: "Saved despite a lock" }) : null);
/** Isolates a user's text, so that its direction does not reorder the text around it. */
export const createText = (text) => createElement("bdi", {}, text);
/** Like `createText`, and shortens a name that would displace the other cells of its row. */
export const createUserName = (name) => createElement("bdi", { className: "user", title: name }, name);
export const createMessage = (text) => createElement("div", { className: "message", dir: "auto" }, text);
export const createLink = (route, text) =>
  createElement("a", { href: `#${new URLSearchParams(route)}` }, createText(text));

export const createField = (label, properties) =>
  createElement("label", {}, `${label} `, createElement("input", properties));

export function createForm(fields, buttonLabel, submitValues) {
  const onsubmit = (event) => {
    event.preventDefault();
    submitValues(Object.fromEntries(new FormData(event.target)));
  };
  return createElement("form", { onsubmit }, fields, createElement("button", {}, buttonLabel));
}

/** Returns a button that ignores clicks while `action` runs, and shows its error in place of an earlier one. */
export function createButton(label, action) {
  const button = createElement("button", { type: "button" }, label);
  button.onclick = async () => {
    if (button.ariaDisabled) return;
    // A button that is `disabled` loses the focus.
    button.ariaDisabled = "true";
    showError(null);
    await action().catch(showError);
    button.ariaDisabled = null;
  };
  return button;
}

/** Returns a row of `cells`; the one at `wideIndex` takes the remaining width. */
export function createRow(cells, wideIndex) {
  const row = createElement("tr", {}, cells.map((cell) => createElement("td", {}, cell)));
  row.cells[wideIndex].className = "wide";
  return row;
}

export function createTable(headings, rows = []) {
  const head = createElement("tr", {}, headings.map((text) => createElement("th", {}, text)));
  const sections = [createElement("thead", {}, head), createElement("tbody", {}, rows)];
  return createElement("table", {}, sections);
}

/** Returns `path` with a link for each directory, and one for the file or its `version`. */
export function createPathLinks(path, version = null) {
  const segments = path.split("/");
  return segments.flatMap((segment, index) => {
    if (index === segments.length - 1) return segment ? createLink({ view: "history", path, ...(version && { version }) }, segment) : [];
    const prefix = `${segments.slice(0, index + 1).join("/")}/`;
    return [createLink({ view: "files", prefix }, segment), "/"];
  });
}

const TABS = { files: "Files", changes: "Changes", conflicts: "Conflicts", locks: "Locks", shelves: "Shelves" };

/** Returns the heading of a directory, and the links to its other views. */
export function createDirectoryHeader(prefix, currentView) {
  const createTab = ([view, label]) =>
    Object.assign(createLink({ view, prefix }, label), { ariaCurrent: String(view === currentView) });
  const tabs = createElement("div", { className: "tabs" }, Object.entries(TABS).map(createTab));
  return [createElement("h1", {}, prefix ? createPathLinks(prefix) : "All depots"), tabs];
}

/** Heads with the same content and mode are no conflict. */
export function hasConflict(heads) {
  const getValue = ({ hash, attributes }) => [hash, attributes.executable, attributes.symbolic_link].join();
  return heads.some((head) => getValue(head) !== getValue(heads[0]));
}

export function formatBytes(byteCount) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];
  const exponent = Math.min(Math.floor(Math.log2(Math.max(byteCount, 1)) / 10), units.length - 1);
  return `${(byteCount / 1024 ** exponent).toFixed(exponent ? 1 : 0)} ${units[exponent]}`;
}

export const createTime = (time) =>
  createElement("time", { dateTime: time, title: time }, TIME_FORMAT.format(new Date(time)));
/** Returns the path under which the content of a saved or shelved version is read. */
export const getStoredPath = (version) => version.shelf?.path ?? version.path;
export const hasContent = (version) => !version.deleted && !version.purged;
export const createSize = (version) =>
  hasContent(version) ? formatBytes(version.size) : createBadge(version.deleted ? "deleted" : "purged");
export const formatNumber = (number) => number.toLocaleString();
export const formatCount = (count, noun) => `${formatNumber(count)} ${count === 1 ? noun : `${noun.replace(/lf$/, "lve")}s`}`;
