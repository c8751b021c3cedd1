// The first view. Its elements are in index.html, and main.js renders them also while it is hidden, so that the history has no gap.
import { registerView } from "./views.js";

registerView({ id: "overview", title: "Overview" });
