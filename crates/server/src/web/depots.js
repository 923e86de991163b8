// Views of a depot's log, for a prefix that may span depots.

import { createElement, createPathLinks, getDepotPrefix } from "./common.js";
import { requestAllPages } from "./requests.js";

/** Returns the table of `prefix`, or, since each depot has its own log, one for each depot in it. */
export async function createDepotTables(prefix, createTable) {
  if (prefix.includes("/")) return createTable(prefix);
  const pages = await requestAllPages("list", null, { prefix, shallow: true, deleted: true });
  const depots = new Set(pages.flatMap((page) => page.files.map(({ path }) => getDepotPrefix(path))));
  depots.delete("");
  const createSection = async (depot) => [createElement("h2", {}, createPathLinks(depot)), ...(await createTable(depot))];
  return (await Promise.all([...depots].map(createSection))).flat();
}
