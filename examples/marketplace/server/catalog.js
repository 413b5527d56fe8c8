/** Tallowpay keeps prices and stock. Names, like pictures and search, are the shop's. */
export const CATALOG = [
  { merchant: "teahouse", sku: "sencha", name: "Sencha, 100 g", price: 1200 },
  { merchant: "teahouse", sku: "assam", name: "Assam, 250 g", price: 900 },
  { merchant: "pottery", sku: "cup", name: "Stoneware cup", price: 1500 },
  { merchant: "pottery", sku: "teapot", name: "Teapot, one of a kind", price: 6000, stock: 1 },
];
