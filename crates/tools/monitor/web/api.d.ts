// The shapes of the HTTP API that the page uses.

export interface MapNode {
  name: string;
  role: "controller" | "standby" | "medium" | "recorder" | "feeder";
  host: string;
  segment: number;
  zone: number | null;
  hears: number[];
  streams: string[];
  inputs: string[];
  standby: number | null;
  planned_hz: number;
}

export interface Cycle {
  hops: number;
  delays: number;
  bound_hz: number;
  planned_hz: number;
  steps: { signal: string; controller: string }[];
}

export interface Layout {
  run: string;
  bound_hz: number;
  max_age_ms: number;
  nodes: MapNode[];
  aspects: { stream: string; node: number }[];
  critical_cycles: Cycle[];
  former: Record<string, number>;
}

export interface FrameNode {
  fault?: string;
  state?: "moving" | "finished" | "stopped" | "unknown" | "waiting" | "held_back";
  hz?: number;
  lag?: number;
  stream?: string;
  away?: true;
  unreported?: true;
}

export interface Cause {
  kind: string;
  nodes: string[];
  text: string;
  detail?: string;
  remedy?: string;
}

export interface Incident {
  kind: string;
  time_ms: number;
  text: string;
}

export interface IncidentPage {
  from: number;
  to: number;
  total: number;
  incidents: Incident[];
  silent_hosts: number;
  may_lack_commands: boolean;
}

export interface Timed {
  read_after_ms: number;
}

export interface Frame extends Timed {
  run: string;
  state: "healthy" | "degraded" | "stalled" | "unknown" | "stopped";
  summary: string;
  causes: (Cause & { streams_waiting: number; streams_held_back: number })[];
  alarms: {
    kind: string;
    text: string;
    remedy?: string;
    signal?: string;
    severity?: string;
    since_ms?: number;
  }[];
  unlisted: number;
  incidents: Incident[];
  earlier_incidents: number;
  incidents_are_partial: boolean;
  silent_hosts: number;
  substituted: string[];
  slowest_hz: number | null;
  median_hz: number | null;
  reaction_p50_ms: number | null;
  reaction_p99_ms: number | null;
  nodes: FrameNode[];
  aspects: (string | null)[];
}

export interface Why {
  summary: string;
  chain: { stage: string; controller: string; tick: number; waits: string; on: string | null }[];
  cause: Cause | null;
}

export interface Latest extends Timed {
  values: {
    name: string;
    tick: number;
    value: string;
    age_ms: number | null;
    live: boolean;
    substitute: boolean;
  }[];
}

export interface PastPage {
  first: number;
  from: number;
  to: number;
  changes: { tick: number; value: string; time_ms: number | null }[];
  held?: string;
  gaps: { from: number; to: number }[];
}

export interface Overview {
  state: string;
  summary: string;
  areas: Area[];
  boundaries: Boundary[];
}

export interface Area {
  name: string;
  state: string;
  summary: string;
  alarms: { text: string }[];
}

export interface Boundary {
  from: string;
  to: string;
  live: number;
  fallen: number;
  unknown: number;
  links: { output: { signal: string }; input: { signal: string }; state: string }[];
}
