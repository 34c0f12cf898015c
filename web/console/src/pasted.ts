// Reads what people paste from chats, tickets and documents.

/** Removes the spaces, invisible marks and quotation marks that come along with a key or an id. */
export function unwrapped(pasted: string): string {
  const visible = pasted.replace(/[\s\p{Cf}]/gu, "");
  return visible.replace(/^[\p{Quotation_Mark}`]+|[\p{Quotation_Mark}`]+$/gu, "");
}

export function parseMatchId(pasted: string): string | Error {
  const id = unwrapped(pasted).toLowerCase();
  if (/[^0-9a-f]/.test(id)) return new Error("An id has only the digits 0 to 9 and a to f.");
  return id.length === 32 ? id : new Error(`An id has 32 digits, and this has ${id.length}.`);
}
