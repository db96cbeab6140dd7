// A guest's own packages are not installed for the lint, so whatever they export has any type.
declare module "*";
