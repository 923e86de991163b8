// A table that shows more rows on demand, and says whether it is complete.

import { createButton, createElement, createTable, formatCount, formatNumber } from "./common.js";

/**
 * Returns the elements of a table, whose row count `view.state` keeps under `name` for a reload.
 * `loadPage(cursor)` gives `[items, nextCursor]`, and is repeated with that cursor if it fails.
 * Pages may be empty or long; More shows `stepLength` items, as the rows of `createItemRow`.
 */
export async function createPagedTable(view, { name = "", headings, noun, emptyText, stepLength, loadPage, createItemRow }) {
  const [table, status] = [createTable(headings), createElement("p", { role: "status" })];
  const { rowCounts } = view.state;
  let [items, shownCount, cursor] = [[], 0, undefined];
  const showItems = (expectedCount) => {
    const rows = items.slice(shownCount, expectedCount).map(createItemRow);
    for (const row of rows) table.tBodies[0].append(row);
    shownCount += rows.length;
    rowCounts.set(name, shownCount);
    [table.hidden, button.hidden] = [shownCount === 0, cursor === null && shownCount === items.length];
  };
  const describeCount = () => {
    const bound = cursor === null ? "" : "at least ";
    if (shownCount < items.length) return `Showing ${formatNumber(shownCount)} of ${bound}${formatCount(items.length, noun)}.`;
    if (cursor !== null) return `Showing ${formatCount(shownCount, noun)}; the list is incomplete.`;
    return shownCount === 0 ? emptyText : `${formatCount(shownCount, noun)} in all.`;
  };
  const loadItems = async () => {
    const [pageItems, nextCursor] = await loadPage(cursor ?? null);
    [items, cursor] = [items.concat(pageItems), nextCursor];
  };
  const showMore = async (expectedCount) => {
    status.textContent = "Loading…";
    try {
      for (showItems(expectedCount); cursor !== null && shownCount < expectedCount; showItems(expectedCount)) await loadItems();
    } catch (error) {
      if (error.code !== "cursor_expired") throw error;
      // The node has restarted, and the rows of two states must not be mixed.
      rowCounts.set(name, expectedCount);
      view.reload();
    } finally {
      status.textContent = describeCount();
    }
  };
  const button = createButton("More", () => showMore((Math.floor(shownCount / stepLength) + 1) * stepLength));
  const restoredCount = rowCounts.get(name) ?? 0;
  do await loadItems();
  while (cursor !== null && items.length < restoredCount);
  showItems(Math.max(restoredCount, stepLength));
  status.textContent = describeCount();
  // A search can take long, so it goes on while the view is on the screen.
  button.classList.toggle("automatic", cursor !== null && shownCount < stepLength);
  return [table, createElement("div", { className: "footer" }, button, status)];
}
