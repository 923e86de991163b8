// Views of a depot's log, for a prefix that may span depots.

import { createElement, createPathLinks, getDepotPrefix } from "./common.js";
import { requestAllPages } from "./requests.js";

/** Returns the table of `prefix`, or, since each depot has its own log, one for each depot in it. */
export async function createDepotTables(prefix, createTable) {
  if (prefix.includes("/")) return createTable(prefix);
  const pages = await requestAllPages("list", null, { prefix, shallow: true, deleted: true });
  const paths = pages.flatMap((page) => page.files.map(({ path }) => path));
  const depots = new Set(paths.map(getDepotPrefix));
  const rootSection = !depots.delete("") ? [] : [
    createElement("h2", {}, "Outside any depot"),
    createElement("p", {}, "The saves of these files are listed only in their histories."),
    createElement("ul", {}, paths.filter((path) => !path.includes("/")).map((path) => createElement("li", {}, createPathLinks(path)))),
  ];
  const createSection = async (depot) => [createElement("h2", {}, createPathLinks(depot)), ...(await createTable(depot))];
  return [...(await Promise.all([...depots].map(createSection))), rootSection].flat();
}
