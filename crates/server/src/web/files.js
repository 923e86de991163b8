// Directories, the search by name, and the list of conflicts.

import {
  createBadge, createDirectoryHeader, createElement, createField, createForm, createLink, createPathLinks, createRow,
  createSize, createText, createTime, createUserName, foldPath, formatCount, hasConflict, openRoute,
} from "./common.js";
import { attachLocks, createLockBadge } from "./locks.js";
import { ignoreErrors, PAGE_LENGTH_MAX, requestAllPages, requestJson } from "./requests.js";
import { createPagedTable } from "./table.js";

const STEP_LENGTH = 500;
const HEADINGS = ["Name", "", "Size", "Author", "Time"];

/** Undoes what a file manager adds to a copied path. */
const cleanPath = (text) => text.trim().replace(/^(["'])(.*)\1$/, "$2").replaceAll("\\", "/").replace(/^\.\//, "");

export function createSearchForm(route) {
  const fields = [
    createField("Directory", { name: "prefix", value: route.get("prefix") ?? "", placeholder: "depot/" }),
    createField("Name contains", { name: "name", value: route.get("name") ?? "", placeholder: "wall, env/wall or *.umap", dir: "auto" }),
    createField("Show deleted", { name: "deleted", type: "checkbox", checked: route.has("deleted") }),
  ];
  return createForm(fields, "Search", (values) => {
    const prefix = cleanPath(values.prefix).replace(/^\/+/, "").replace(/[^/]$/, "$&/");
    openRoute({ view: "files", ...values, prefix, name: cleanPath(values.name) });
  });
}

function createFileRow({ path, heads, locks }, label = createPathLinks(path)) {
  // The texts have fractions of differing lengths, so they do not sort like the times.
  const getTime = (version) => Date.parse(version.time);
  const newest = heads.reduce((left, right) => (getTime(right) > getTime(left) ? right : left));
  const badges = [hasConflict(heads) ? createBadge(`${heads.length} heads`) : null, ...locks.map(createLockBadge)];
  return createRow([label, badges, createSize(newest), createUserName(newest.author), createTime(newest.time)], 0);
}

function createCollisionRow({ path, nested_path: nestedPath }) {
  const label = [...createPathLinks(path), " against ", ...createPathLinks(nestedPath)];
  return createRow([label, createBadge("file and directory"), null, null, null], 0);
}

function createRenameRow({ old_path: oldPath, new_paths: newPaths, hidden_path_count: hiddenCount }) {
  const targets = [...newPaths.map((path) => createPathLinks(path)), ...(hiddenCount > 0 ? [[formatCount(hiddenCount, "hidden path")]] : [])];
  const links = targets.flatMap((target, index) => [index === 0 ? " to " : " and ", ...target]);
  const label = [...(oldPath === null ? ["A hidden path"] : createPathLinks(oldPath)), ...links];
  return createRow([label, createBadge("renamed to several paths"), null, null, null], 0);
}

export const loadHeads = async (path) => (await requestAllPages("heads", path)).flatMap((page) => page.heads);

/** Returns the file whose whole path is `path` as a list, which is empty if there is none. */
async function findFile(path) {
  const heads = await loadHeads(path).catch(ignoreErrors(["not_found", "forbidden", "invalid_path"], []));
  return attachLocks(heads.slice(0, 1).map((head) => ({ path: head.path, heads })), path);
}

/**
 * `firstFiles` come first, and are not repeated. `isShown` selects the other files.
 * If `query` finds no file, it is repeated with `fallbackName`.
 */
function createSearchTable(view, query, { isShown = () => true, fallbackName, ...options }, firstFiles = []) {
  const isNew = ({ path }) => firstFiles.every((file) => foldPath(file.path) !== foldPath(path));
  return createPagedTable(view, {
    ...options,
    headings: HEADINGS,
    stepLength: STEP_LENGTH,
    loadPage: async (position) => {
      const { cursor, overrides, needsFallback } = position ?? { cursor: null, needsFallback: Boolean(fallbackName) };
      const page = await requestJson("list", null, { ...query, ...overrides, limit: PAGE_LENGTH_MAX, cursor });
      const files = await attachLocks(page.files.filter(isNew).filter(isShown), query.prefix);
      let next = { cursor: page.next_cursor, overrides, needsFallback: needsFallback && files.length === 0 };
      if (next.cursor === null) next = next.needsFallback ? { cursor: null, overrides: { name: fallbackName } } : null;
      return [[...(position === null ? firstFiles : []), ...(page.collisions ?? []), ...files, ...(page.rename_conflicts ?? [])], next];
    },
    createItemRow: (item) => (item.heads ? createFileRow(item) : item.new_paths ? createRenameRow(item) : createCollisionRow(item)),
  });
}

async function searchFiles(view, prefix, text) {
  // Where a workspace lies on the user's disk is unknown, so only the last name of such a path counts.
  const name = /^([a-z]:|file:|~)?\//i.test(text) ? (text.match(/[^/]+\/?$/)?.[0] ?? text) : text;
  const note = name === text ? null : createElement("p", {}, "Searching for the last name of that path, ", createText(name), ".");
  const options = { noun: "file", emptyText: "No file that you may read has such a name." };
  const firstFiles = text.includes("/") ? await findFile(text.replace(/^\//, "")) : [];
  const fallbackName = name.includes("/") ? null : `${prefix}*${name}*/*`;
  return [note, ...(await createSearchTable(view, { prefix, name, deleted: true }, { ...options, fallbackName }, firstFiles))];
}

function createDirectoryTable(view, prefix, deleted) {
  const nameIndex = prefix.split("/").length - 1;
  // By folded name.
  const [directories, fileNames] = [new Set(), new Set()];
  const getName = ({ path }) => path.split("/")[nameIndex];
  const isNested = ({ path }) => path.split("/").length > nameIndex + 1;
  const addEntry = (file) => {
    const key = foldPath(getName(file));
    if (isNested(file)) return !directories.has(key) && directories.add(key);
    if (file.heads.some((head) => !head.deleted)) fileNames.add(key);
    return true;
  };
  const createEntryRow = (file) => {
    if (file.isPasted) return createFileRow(file);
    const name = getName(file);
    if (!isNested(file)) return createFileRow(file, createLink({ view: "history", path: file.path }, name));
    const route = { view: "files", prefix: `${file.path.split("/", nameIndex + 1).join("/")}/`, ...(deleted && { deleted }) };
    const isCollision = fileNames.has(foldPath(name)) && file.heads.some((head) => !head.deleted);
    return createRow([createLink(route, `${name}/`), isCollision ? createBadge("also a file") : null, null, null, null], 0);
  };
  return createPagedTable(view, {
    headings: HEADINGS,
    noun: "item",
    emptyText: `No file that you may read is here.${deleted ? "" : " Deleted files are not shown."}`,
    stepLength: STEP_LENGTH,
    loadPage: async (cursor) => {
      const page = await requestJson("list", null, { prefix, deleted, shallow: true, limit: STEP_LENGTH, cursor });
      if (prefix && cursor === null && page.next_cursor === null && page.files.length === 0) {
        // The user may have entered a file's path as the directory.
        return [(await findFile(prefix.slice(0, -1))).map((file) => ({ ...file, isPasted: true })), null];
      }
      await attachLocks(page.files.filter((file) => !isNested(file)), prefix);
      return [page.files.filter(addEntry), page.next_cursor];
    },
    createItemRow: createEntryRow,
  });
}

export async function renderFiles(view) {
  const { route } = view;
  const [prefix, name] = [route.get("prefix") ?? "", route.get("name")?.trim()];
  const table = await (name ? searchFiles(view, prefix, name) : createDirectoryTable(view, prefix, route.has("deleted")));
  return [...createDirectoryHeader(prefix, "files"), createSearchForm(route), ...table];
}

export async function renderConflicts(view) {
  const prefix = view.route.get("prefix") ?? "";
  const options = { noun: "conflict", emptyText: "No file has a conflict.", isShown: (file) => hasConflict(file.heads) };
  const table = await createSearchTable(view, { prefix, conflicts: true, deleted: true, concurrent_deletions: true }, options);
  return [...createDirectoryHeader(prefix, "conflicts"), ...table];
}
