const SEAT_COLOURS = [
  ...["#5aa9ff", "#ff8a5c", "#4cd1a0", "#c58cff"],
  ...["#ff6fa5", "#a9d94f", "#53d6ea", "#d9dee8"],
];

export const GOLD = "#ffcf4d";

export function seatColour(seat: number): string {
  return SEAT_COLOURS.at(seat % SEAT_COLOURS.length)!;
}
