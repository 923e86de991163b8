// A file's history across renames, with downloads.

import { isRename, loadChange } from "./changes.js";
import {
  createBadge, createButton, createElement, createLink, createMessage, createPathLinks, createRow, createSize, createTable,
  createText, createTime, foldPath, getDepotPrefix, hasConflict, hasContent,
} from "./common.js";
import { loadHeads } from "./files.js";
import { drawGraphRow } from "./graph.js";
import { attachLocks, createLockBadge } from "./locks.js";
import { createPreviewPanel, hasPreview } from "./previews.js";
import { buildUrl, createDetailLoader, ignoreErrors, requestJson } from "./requests.js";
import { createPagedTable } from "./table.js";

const PAGE_LENGTH = 200;
const INITIAL_PREVIEW_COUNT_MAX = 4;
const HEADINGS = ["", "Change", "Version", "Message", "Author", "Site", "Time", "Size", "", ""];

/** With a ticket the browser needs no header, and so streams the content to disk itself. */
async function downloadVersion({ path, id }) {
  const { ticket } = await requestJson("tickets", path, { version: id });
  const href = buildUrl("files", path, { version: id, ticket });
  createElement("a", { href, download: path.split("/").pop() }).click();
}

const listOrigins = ({ parents, copied_from: source }) => [...new Set([...parents, ...(source ? [source.id] : [])])];

/** Returns a `loadPage` of `heads` and their ancestors: in their own file, then in each copy's source. */
function createAncestorLoader(heads, hiddenNote) {
  const [expectedIds, listedIds, sources] = [new Set(), new Set(), [{ path: heads[0].path }]];
  const addVersion = (version) => {
    listedIds.add(version.id);
    for (const id of listOrigins(version)) expectedIds.add(id);
    if (version.copied_from !== null) sources.push(version.copied_from);
    return true;
  };
  const isNewAncestor = ({ id }) => expectedIds.has(id) && !listedIds.has(id);
  heads.forEach(addVersion);
  return async (position) => {
    const { sourceIndex, cursor } = position ?? { sourceIndex: 0 };
    const request = requestJson("log", sources[sourceIndex].path, { limit: PAGE_LENGTH, cursor });
    const page = await request.catch(ignoreErrors(["forbidden"], null));
    if (page === null) hiddenNote.hidden = false;
    const ancestors = page?.versions.filter((version) => isNewAncestor(version) && addVersion(version)) ?? [];
    const versions = position === null ? [...heads, ...ancestors] : ancestors;
    if (page?.next_cursor) return [versions, { sourceIndex, cursor: page.next_cursor }];
    const nextIndex = sources.findIndex((source, index) => index > sourceIndex && !listedIds.has(source.id));
    return [versions, nextIndex < 0 ? null : { sourceIndex: nextIndex }];
  };
}

/** Returns the parents and the copy source of `version` that the token may read. */
async function loadPredecessors({ path, parents, copied_from: source }) {
  const loadVersion = (origin) =>
    requestJson("versions", origin.path, { version: origin.id }).catch(ignoreErrors(["forbidden"], []));
  return (await Promise.all([...parents.map((id) => ({ path, id })), ...(source ? [source] : [])].map(loadVersion))).flat();
}

/** Returns the functions for what only a version's change knows. Their elements fill in later. */
function createChangeDetails() {
  const getKey = ({ path, change }) => getDepotPrefix(path) + change;
  const getArguments = (key) => [getDepotPrefix(key), key.split("/")[1]];
  const loadPosition = createDetailLoader((key) => {
    const [prefix, change] = getArguments(key);
    return requestJson("position", null, { prefix, change });
  });
  const loadFiles = createDetailLoader((key) => loadChange(...getArguments(key)));
  const createNumber = (version) => {
    if (!version.path.includes("/")) return null;
    const link = createLink({ view: "change", prefix: getDepotPrefix(version.path), change: version.change }, "…");
    loadPosition(getKey(version)).then(
      ({ number }) => link.replaceChildren(`#${number}`),
      (error) => Object.assign(link, { textContent: "#?", title: error.message }),
    );
    return link;
  };
  const createOrigin = (version) => {
    const source = version.copied_from;
    if (source === null && !version.deleted) return null;
    const origin = createElement("div", {}, source && ["from ", ...createPathLinks(source.path, source.id)]);
    const describeRename = (change) => {
      if (source !== null) return origin.prepend(isRename(change, version) ? "renamed " : "copied ");
      const renamed = change.renames.get(foldPath(version.path));
      if (renamed) origin.append("renamed to ", ...createPathLinks(renamed.path));
    };
    const describeFailure = (error) => origin.append(Object.assign(createBadge("may be a rename"), { title: error.message }));
    if (version.path.includes("/")) loadFiles(getKey(version)).then(describeRename, describeFailure);
    return origin;
  };
  return { createNumber, createOrigin };
}

export async function renderHistory(view) {
  const [path, selectedId] = [view.route.get("path") ?? "", view.route.get("version")];
  const heads = await loadHeads(path);
  heads.sort((left, right) => Date.parse(right.time) - Date.parse(left.time));
  const selected = selectedId ? await requestJson("versions", path, { version: selectedId }) : null;
  // Compare the unmerged heads with each other, or one version with what it was made from.
  const subject = selected ?? (heads.length === 1 ? heads[0] : null);
  const compared = subject ? [subject, ...(await loadPredecessors(subject))] : heads;
  const [{ locks }] = await attachLocks([{ path }], path);
  const { createNumber, createOrigin } = createChangeDetails();
  const initialPreviews = compared.filter(hasPreview).slice(0, INITIAL_PREVIEW_COUNT_MAX);
  // A reload keeps the user's choice of previews, unless it would hide a newer version.
  const previewKey = initialPreviews.map((version) => version.id).join();
  if (view.state.previewKey !== previewKey) {
    Object.assign(view.state, { previewKey, previews: new Map(initialPreviews.map((version) => [version.id, version])) });
  }
  const [headIds, headLabel] = [new Set(heads.map((head) => head.id)), hasConflict(heads) ? "unmerged head" : "head"];
  const createTitle = (version) => [createNumber(version), headIds.has(version.id) ? " (current)" : " (earlier)"];
  const [previews, createToggle] = createPreviewPanel(view.state.previews, createTitle);
  const createVersionRow = (version, graph) => {
    const cells = [
      graph,
      createNumber(version),
      createElement("code", { title: version.id }, version.id.slice(0, 12)),
      [headIds.has(version.id) ? createBadge(headLabel) : null, createMessage(version.message), createOrigin(version)],
      createText(version.author),
      version.site,
      createTime(version.time),
      createSize(version),
      hasPreview(version) ? createToggle(version) : null,
      hasContent(version) ? createButton("Download", () => downloadVersion(version)) : null,
    ];
    return Object.assign(createRow(cells, 3), { ariaCurrent: String(version.id === selectedId) });
  };
  const [columns, hiddenNote] = [[], createElement("p", { hidden: true }, createBadge("your rights hide the history under another name"))];
  const table = await createPagedTable(view, {
    headings: HEADINGS,
    noun: "version",
    stepLength: PAGE_LENGTH,
    loadPage: createAncestorLoader(heads, hiddenNote),
    createItemRow: (version) => {
      const graph = drawGraphRow(columns, { id: version.id, parents: listOrigins(version) }, headIds.has(version.id));
      return createVersionRow(version, graph);
    },
  });
  const describeLock = (lock) => createElement("p", {}, createLockBadge(lock), "in ", createText(lock.workspace), " since ", createTime(lock.time));
  const header = [createElement("h1", {}, createPathLinks(path)), ...locks.map(describeLock)];
  if (heads.every((head) => head.deleted)) {
    header.push(createElement("div", { className: "notice" }, createBadge("no longer at this path"), createOrigin(heads[0])));
  }
  if (selected === null) return [...header, previews, ...table, hiddenNote];
  const ageNote = headIds.has(selectedId) ? [] : [createBadge("not the newest version"), createLink({ view: "history", path }, "Show the newest")];
  return [
    ...header,
    createElement("h2", {}, "As saved in change ", createNumber(selected), compared.length > 1 ? ", and before it " : " ", ageNote),
    previews,
    createTable(HEADINGS, compared.map((version) => createVersionRow(version, null))),
    createElement("h2", {}, "All versions"),
    ...table,
    hiddenNote,
  ];
}
