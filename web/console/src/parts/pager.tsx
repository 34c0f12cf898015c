// Moves through the pages of a list, whose place is kept in the address.

export interface Paging {
  /** The cursor at which each page after the first began, up to the current page. */
  cursors: string[];
  setCursors(cursors: string[]): void;
}

export function pagingIn(
  parameters: URLSearchParams,
  change: (to: { after: string }) => void,
): Paging {
  return {
    cursors: parameters.get("after")?.split(" ") ?? [],
    setCursors: (cursors) => change({ after: cursors.join(" ") }),
  };
}

/** The notice on a page about all cells, if the servers may not know of them all. */
export function UnconfirmedCells({ page }: { page: { cells_unconfirmed: boolean } }) {
  if (!page.cells_unconfirmed) return null;
  return (
    <div class="notice warn">
      The list of cells could not be confirmed with etcd, so a whole cell's matches may be missing.
    </div>
  );
}

export function Pager({ cursors, setCursors, next }: Paging & { next: string | null }) {
  if (cursors.length === 0 && !next) return null;
  return (
    <footer>
      <span>Page {cursors.length + 1}</span>
      <button disabled={cursors.length === 0} onClick={() => setCursors(cursors.slice(0, -1))}>
        Previous
      </button>
      <button disabled={!next} onClick={() => next && setCursors([...cursors, next])}>
        Next
      </button>
    </footer>
  );
}
