dev.tallowpay.adapters.servlet.jersey.ErrandFeature
