import js from "@eslint/js";
import globals from "globals";

export default [
  js.configs.recommended,
  {
    languageOptions: { globals: { ...globals.browser, mpegts: "readonly", uPlot: "readonly" } },
    rules: {
      eqeqeq: "error",
      "max-len": ["error", 100],
      // Title and viewer text must stay text.
      "no-restricted-properties": ["error", { property: "innerHTML" }, { property: "outerHTML" }],
      "prefer-const": "error",
    },
  },
];
