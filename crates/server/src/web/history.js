// A file's history across renames, with downloads.

import { describeCopy, loadChange } from "./changes.js";
import {
  createBadge, createButton, createElement, createForcedBadge, createLink, createMessage, createPathLinks, createRow, createSize, createTable,
  createText, createTime, createUserName, foldPath, getDepotPrefix, getStoredPath, hasConflict, hasContent,
} from "./common.js";
import { createComparisonButton, isInherited, loadBase } from "./comparison.js";
import { loadHeads } from "./files.js";
import { drawGraphRow } from "./graph.js";
import { attachLocks, createLockBadge } from "./locks.js";
import { createPreviewPanel, hasPreview } from "./previews.js";
import { buildUrl, createDetailLoader, ignoreErrors, PAGE_LENGTH_MAX, requestAllPages, requestJson } from "./requests.js";
import { createPagedTable } from "./table.js";

const PAGE_LENGTH = 200;
const INITIAL_PREVIEW_COUNT_MAX = 4;
const HEADINGS = ["", "Change", "Version", "Message", "Author", "Site", "Time", "Size", "", ""];

/** With a ticket the browser needs no header, and so streams the content to disk itself. An unreadable content gets none. */
async function downloadVersion(version) {
  const [path, id] = [getStoredPath(version), version.id];
  const { ticket } = await requestJson("tickets", path, { version: id }).catch((error) => {
    throw error.code === "purged" ? new Error(`The content of ${version.path} has been purged.`) : error;
  });
  const href = buildUrl("files", path, { version: id, ticket });
  createElement("a", { href, download: version.path.split("/").pop() }).click();
}

export const createDownloadButton = (version) => createButton("Download", () => downloadVersion(version));

const listOrigins = ({ parents, copied_from: source }) => [...new Set([...parents, ...(source ? [source.id] : [])])];

/** Returns `versions` with each before its origins, and otherwise in the given order, as `deltastore log` does. */
function sortTopologically(versions) {
  const indexes = new Map(versions.map(({ id }, index) => [id, index]));
  const listIndexes = (version) => listOrigins(version).flatMap((id) => indexes.get(id) ?? []);
  const childCounts = versions.map(() => 0);
  for (const index of versions.flatMap(listIndexes)) childCounts[index] += 1;
  const [readyIndexes, sorted] = [[...indexes.values()].filter((index) => childCounts[index] === 0), []];
  while (readyIndexes.length > 0) {
    sorted.push(versions[readyIndexes.sort((left, right) => right - left).pop()]);
    readyIndexes.push(...listIndexes(sorted.at(-1)).filter((index) => --childCounts[index] === 0));
  }
  return sorted;
}

/** Returns `ownVersions`, which are of one file, and their ancestors in other files. */
async function addSourceVersions(ownVersions, hiddenNote) {
  const [versions, candidates, loadedPaths] = [[...ownVersions], new Map(), new Set([foldPath(ownVersions[0].path)])];
  // The loop also visits the versions that it appends.
  for (const version of versions) {
    const path = version.copied_from?.path;
    if (path && !loadedPaths.has(foldPath(path))) {
      loadedPaths.add(foldPath(path));
      const pages = await requestAllPages("log", path, { limit: PAGE_LENGTH_MAX }).catch(ignoreErrors(["forbidden"], []));
      if (pages.length === 0) hiddenNote.hidden = false;
      for (const candidate of pages.flatMap((page) => page.versions)) candidates.set(candidate.id, candidate);
    }
    for (const id of listOrigins(version).filter((id) => candidates.has(id))) {
      versions.push(candidates.get(id));
      candidates.delete(id);
    }
  }
  return versions;
}

/** Returns a `loadPage` of `heads` and their ancestors. The page with the first copy has all remaining ones, to sort them. */
function createAncestorLoader(heads, hiddenNote) {
  const headIds = new Set(heads.map((head) => head.id));
  return async (cursor) => {
    let [versions, hasCopy] = [cursor === null ? heads : [], false];
    do {
      const page = await requestJson("log", heads[0].path, { limit: hasCopy ? PAGE_LENGTH_MAX : PAGE_LENGTH, cursor });
      [versions, cursor] = [versions.concat(page.versions.filter(({ id }) => !headIds.has(id))), page.next_cursor];
      hasCopy = versions.some((version) => version.copied_from !== null);
    } while (hasCopy && cursor !== null);
    return [hasCopy ? sortTopologically(await addSourceVersions(versions, hiddenNote)) : versions, cursor];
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
      if (source !== null) return origin.prepend(`${describeCopy(change, version)} `);
      const renamed = change.renames.get(foldPath(version.path));
      if (renamed) origin.append("renamed to ", ...createPathLinks(renamed.path));
    };
    const describeFailure = (error) => origin.append(Object.assign(createBadge("may be a rename"), { title: error.message }));
    // A branch renames nothing, and its change may have millions of files.
    const loadRenames = async () => ((await isInherited(version)) ? { renames: new Map() } : loadFiles(getKey(version)));
    if (version.path.includes("/")) loadRenames().then(describeRename, describeFailure);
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
      [headIds.has(version.id) ? createBadge(headLabel) : null, createForcedBadge(version), createMessage(version.message), createOrigin(version)],
      createUserName(version.author),
      version.site,
      createTime(version.time),
      createSize(version),
      hasPreview(version) ? createToggle(version) : hasContent(version) ? createComparisonButton(version, loadBase) : null,
      hasContent(version) ? createDownloadButton(version) : null,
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
    header.push(createElement("div", { className: "notice" }, createBadge("no longer at this path"), heads.map(createOrigin)));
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
