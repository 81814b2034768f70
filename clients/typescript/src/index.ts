export { AdminClient } from "./admin.js";
export { WorthwiseClient } from "./client.js";
export { type ClientOptions, WorthwiseError } from "./gateways.js";
export type * from "./types.js";
