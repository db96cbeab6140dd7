// Hosts, and the guests that join them in threes. A few hosts stand in a ring with every guest
// drawn. Many stand in a grid, with only the watched guest and those of the chosen host.
import { byId, counted, svg } from "./dom.js";

const [WIDTH, HEIGHT] = [480, 340];
const MOST_IN_A_RING = 24;

function ring(count) {
  const radius = 16;
  const place = (at) => {
    const angle = (2 * Math.PI * at) / count;
    return [WIDTH / 2 + 195 * Math.sin(angle), HEIGHT / 2 - 148 * Math.cos(angle)];
  };
  const draw = (host, load) => [
    svg("circle", { class: "shell", r: radius }),
    svg("circle", {
      class: "ring", r: radius, pathLength: 1, "stroke-dasharray": `${load} 1`, transform: "rotate(-90)",
    }),
    svg("text", {}, host.id.slice(-4)),
  ];
  return { place, draw, drawsAll: true };
}

function grid(count) {
  const columns = Math.ceil(Math.sqrt((count * WIDTH) / HEIGHT));
  const cell = Math.min(WIDTH / columns, HEIGHT / Math.ceil(count / columns));
  const side = cell * 0.82;
  const place = (at) => [((at % columns) + 0.5) * cell, (Math.floor(at / columns) + 0.5) * cell];
  const box = (kind, height) =>
    svg("rect", { class: kind, x: -side / 2, y: side / 2 - height, width: side, height, rx: side / 6 });
  const draw = (host, load) => [
    box("shell", side), box("load", side * load), side > 28 ? svg("text", {}, host.id.slice(-4)) : "",
  ];
  return { place, draw, drawsAll: false };
}

const sitsOn = (guest, id) => guest.replicas.some(({ host }) => host === id);

function describe(host, guests) {
  if (!host) return "";
  const names = guests.filter((guest) => sitsOn(guest, host.id)).length;
  return `${host.id} on ${host.machine}: ${host.state}, ${counted(names, "guest")}, ${host.slots} slots`;
}

export class HostMap {
  #places = new Map();
  #layout;

  showHosts({ hosts, guests }) {
    const slow = new Set(guests.flatMap(({ replicas }) => replicas)
      .filter(({ state }) => state === "slow").map(({ host }) => host));
    this.#layout = (hosts.length <= MOST_IN_A_RING ? ring : grid)(hosts.length);
    this.#places = new Map(hosts.map((host, at) => [host.id, this.#layout.place(at)]));
    const drawn = hosts.map((host) => svg("g", {
      class: `host ${host.state === "up" && slow.has(host.id) ? "slow" : host.state}`,
      "data-host": host.id, transform: `translate(${this.#places.get(host.id)})`,
    }, ...this.#layout.draw(host, Math.min(1, host.replicas / host.slots))));
    const triangles = svg("g", { id: "triangles" });
    byId("map").replaceChildren(...(this.#layout.drawsAll ? [triangles, ...drawn] : [...drawn, triangles]));
  }

  showGuests({ hosts, guests }, watched, chosenHost) {
    const triangle = (guest) => {
      const kind = guest === watched ? "watched" : sitsOn(guest, chosenHost) ? "near" : "";
      if (!kind && !this.#layout.drawsAll) return [];
      const seats = guest.replicas.filter(({ host, learner }) => !learner && this.#places.has(host));
      return svg("polygon", { class: kind, points: seats.map(({ host }) => this.#places.get(host)).join(" ") });
    };
    byId("triangles").replaceChildren(...guests.flatMap(triangle));
    byId("pointed").textContent = describe(hosts.find(({ id }) => id === chosenHost), guests);
  }
}
