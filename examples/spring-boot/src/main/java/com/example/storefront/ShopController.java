package com.example.storefront;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.concurrent.CompletableFuture;
import org.springframework.beans.factory.annotation.Value;
import org.springframework.http.client.JdkClientHttpRequestFactory;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.client.RestClient;

/** One blocking handler and one asynchronous one. Neither has a timeout, a retry or a catch. */
@RestController
class ShopController {
    private final HttpClient http;
    private final RestClient rest;
    private final URI stock;

    ShopController(HttpClient http, @Value("${stock.url}") URI stock) {
        this.http = http;
        this.rest = RestClient.builder()
                .requestFactory(new JdkClientHttpRequestFactory(http))
                .build();
        this.stock = stock;
    }

    @GetMapping("/api/availability")
    String availability() {
        return rest.get().uri(stock.resolve("/api/level")).retrieve().body(String.class);
    }

    @PostMapping("/api/orders")
    CompletableFuture<String> order() {
        HttpRequest reserve = HttpRequest.newBuilder(stock.resolve("/api/reservations"))
                .POST(HttpRequest.BodyPublishers.noBody())
                .build();
        return http.sendAsync(reserve, HttpResponse.BodyHandlers.ofString()).thenApply(HttpResponse::body);
    }
}
