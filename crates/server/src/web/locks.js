// Locks: their list, and the badges on their files.

import {
  createBadge, createDirectoryHeader, createPathLinks, createRow, createText, createTime, createUserName, foldPath, getDepotPrefix,
} from "./common.js";
import { PAGE_LENGTH_MAX, requestAllPages, requestJson } from "./requests.js";
import { createPagedTable } from "./table.js";

const PAGE_LENGTH = 500;

/** Gives each of `files`, which start with `prefix`, the field `locks`. */
export async function attachLocks(files, prefix) {
  const locks = new Map(files.map((file) => [foldPath(file.path), (file.locks = [])]));
  const scopes = new Set(files.map(({ path }) => (prefix.includes("/") ? prefix : getDepotPrefix(path) || null)));
  // Files outside any depot have no common prefix but the requested one.
  if (scopes.delete(null)) scopes.add(prefix);
  const loadLocks = (scope) => requestAllPages("locks", null, { prefix: scope, limit: PAGE_LENGTH_MAX });
  const pages = (await Promise.all((scopes.has(prefix) ? [prefix] : [...scopes]).map(loadLocks))).flat();
  for (const lock of pages.flatMap((page) => page.locks)) locks.get(foldPath(lock.path))?.push(lock);
  return files;
}

export function createLockBadge({ shared, user, workspace }) {
  return Object.assign(createBadge([shared ? "open by " : "locked by ", createUserName(user)]), { title: workspace });
}

export async function renderLocks(view) {
  const prefix = view.route.get("prefix") ?? "";
  const table = await createPagedTable(view, {
    name: prefix,
    headings: ["Path", "", "User", "Workspace", "Since"],
    noun: "lock",
    emptyText: "No locks.",
    stepLength: PAGE_LENGTH,
    loadPage: async (cursor) => {
      const page = await requestJson("locks", null, { prefix, limit: PAGE_LENGTH, cursor });
      return [page.locks, page.next_cursor];
    },
    createItemRow: ({ path, shared, user, workspace, time }) =>
      createRow([createPathLinks(path), shared ? "open" : "locked", createUserName(user), createText(workspace), createTime(time)], 0),
  });
  return [...createDirectoryHeader(prefix, "locks"), ...table];
}
