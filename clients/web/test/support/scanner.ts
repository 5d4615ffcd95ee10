// Reads a QR code off the screen, as a phone would.

import jsQR from "jsqr";
import type { Locator, Page } from "playwright-core";

const QR_PIXELS = 400;

export async function scanQrCode(
  page: Page,
  within: Page | Locator = page,
): Promise<string | undefined> {
  const picture = await within.getByRole("img", { name: /QR code/ }).screenshot();
  const pixels = await page.evaluate(
    async ([bytes, side]) => {
      const canvas = new OffscreenCanvas(side, side).getContext("2d")!;
      canvas.drawImage(
        await createImageBitmap(new Blob([new Uint8Array(bytes)])),
        0,
        0,
        side,
        side,
      );
      return canvas.getImageData(0, 0, side, side).data;
    },
    [[...picture], QR_PIXELS] as const,
  );
  return jsQR(pixels, QR_PIXELS, QR_PIXELS)?.data;
}
