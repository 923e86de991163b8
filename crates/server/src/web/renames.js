// Concurrent renames of one file. Its old path gets several deletions, which are equal heads, so
// only their changes show that the file now has several paths.

import { loadChange } from "./changes.js";
import { foldPath, getDepotPrefix } from "./common.js";
import { createDetailLoader, PAGE_LENGTH_MAX, requestAllPages } from "./requests.js";

/** Returns a function that gives the present paths of the files to which the deletions among a file's heads renamed it. */
export function createRenameFinder() {
  const loadVersions = createDetailLoader(async (key) => (await loadChange(getDepotPrefix(key), key.split("/")[1])).versions);
  const followDeletion = async ({ path, change, parents }) => {
    const copies = (await loadVersions(getDepotPrefix(path) + change)).filter((version) => parents.includes(version.copied_from?.id));
    // Of several copies, none counts as the rename.
    return copies.length === 1 ? followVersion(copies[0]) : null;
  };
  const followVersion = async ({ path, id }) => {
    const log = (await requestAllPages("log", path, { limit: PAGE_LENGTH_MAX })).flatMap((page) => page.versions).reverse();
    const [contentIds, deletions] = [new Set([id]), []];
    for (const version of log) {
      if (!version.parents.some((parent) => contentIds.has(parent))) continue;
      if (version.deleted) deletions.push(version);
      else contentIds.add(version.id);
    }
    for (const parent of log.flatMap((version) => version.parents)) contentIds.delete(parent);
    return contentIds.size > 0 ? path : followDeletion(deletions.at(-1));
  };
  return async ({ path, heads }) => {
    const deletions = heads.filter((head) => head.deleted);
    if (deletions.length < 2 || !path.includes("/")) return [];
    const paths = (await Promise.all(deletions.map(followDeletion))).filter((other) => other && foldPath(other) !== foldPath(path));
    return [...new Map(paths.sort().map((other) => [foldPath(other), other])).values()];
  };
}
