// Version 1.6 has its own types, but crashes Node 20 as it loads.
declare module "fs-native-extensions" {
  /** Takes an exclusive lock on an open file, unless another holds one. */
  export function tryLock(file: number): boolean;
}
