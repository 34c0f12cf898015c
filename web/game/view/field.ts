// Draws the battlefield on a canvas of any size. The map is centred, and as large as will fit.

import { MAP_SIZE, type Point } from "../map.js";
import type { Move } from "../move.js";
import { Controls } from "./controls.js";
import { drawGround } from "./ground.js";
import { circle, faded, fill, stroke, type Pen } from "./shapes.js";
import { drawUnits, type Scene } from "./units.js";

const MARK_MS = 450;

export class Field {
  private readonly pen: Pen;
  private readonly ground = document.createElement("canvas");
  private groundIsFor = "";
  private scene: Scene | null = null;
  private controls: Controls | null = null;
  /**
   * The last move's marker. It is shown at once, so that a click has feedback before its turn
   * arrives.
   */
  private mark: { at: Point; since: number } | null = null;

  constructor(private readonly canvas: HTMLCanvasElement) {
    this.pen = canvas.getContext("2d")!;
  }

  /** Lets the mouse command a seat's units. */
  control(seat: number, give: (move: Move) => void): void {
    const { canvas } = this;
    const controls = (this.controls = new Controls(seat));
    const command = (move: Move | null, at: Point) => {
      if (!move) return;
      this.mark = { at, since: performance.now() };
      give(move);
    };
    canvas.style.cursor = "crosshair";
    canvas.style.touchAction = "none";
    canvas.oncontextmenu = (event) => event.preventDefault();
    canvas.onpointermove = (event) => controls.move(this.onMap(event));
    canvas.onpointerdown = (event) => {
      const at = this.onMap(event);
      if (event.button !== 0) return command(controls.command(at), at);
      canvas.setPointerCapture(event.pointerId);
      controls.press(at);
    };
    canvas.onpointerup = (event) => {
      const at = this.onMap(event);
      if (this.scene) command(controls.release(at, this.scene.world), at);
    };
  }

  draw(scene: Scene): void {
    const { pen, controls } = this;
    this.scene = scene;
    this.fit(scene.world.players.length);
    if (this.canvas.width === 0) return;
    pen.reset();
    pen.drawImage(this.ground, 0, 0);
    this.enterMap(pen);
    drawUnits(pen, scene, (index) => controls?.isSelected(index) ?? false);
    if (controls?.drag) {
      const { from, to } = controls.drag;
      pen.beginPath();
      pen.rect(from.x, from.y, to.x - from.x, to.y - from.y);
      fill(pen, "#ffffff12");
      stroke(pen, "#ffffff99", 1.5);
    }
    const age = this.mark ? (performance.now() - this.mark.since) / MARK_MS : 1;
    if (this.mark && age < 1) {
      circle(pen, this.mark.at, 30 * (1 - age));
      stroke(pen, faded("#ffffff", 1 - age), 3);
    }
  }

  /** Matches the canvas to its size on screen. The ground is drawn again only if that changed. */
  private fit(seats: number): void {
    const width = Math.round(this.canvas.clientWidth * devicePixelRatio);
    const height = Math.round(this.canvas.clientHeight * devicePixelRatio);
    const wanted = `${seats} seats, ${width} by ${height}`;
    if (wanted === this.groundIsFor) return;
    this.groundIsFor = wanted;
    for (const canvas of [this.canvas, this.ground]) Object.assign(canvas, { width, height });
    const pen = this.ground.getContext("2d")!;
    this.enterMap(pen);
    drawGround(pen, seats);
  }

  private mapToPixels(): DOMMatrix {
    const { width, height } = this.canvas;
    const side = Math.min(width, height);
    return new DOMMatrix()
      .translate((width - side) / 2, (height - side) / 2)
      .scale(side / MAP_SIZE);
  }

  private enterMap(pen: Pen): void {
    pen.setTransform(this.mapToPixels());
    pen.lineJoin = pen.lineCap = "round";
  }

  private onMap({ offsetX, offsetY }: PointerEvent): Point {
    const pixel = new DOMPoint(offsetX * devicePixelRatio, offsetY * devicePixelRatio);
    return pixel.matrixTransform(this.mapToPixels().inverse());
  }
}
